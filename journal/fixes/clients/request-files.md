# `mtca request` kept files that clients reject

**Found by** an independent test of the clients (model-labelled), which checked the earlier fixes of that command.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A certificate older than 2.3 days stayed in `previous-landmark.pem` after its window was moved, and was sent after its revocation. | The first fix recognized a moved window only by an explanation or an early start. | `order.json` records the first window, and any other counts as moved. | `TestCertificateWhoseWindowMovedLateIsNotKept` |
| A changed character in a proof stayed until the renewal. | Only names, key and serial number were compared. | `order.json` records each certificate's checksum. | `TestCertificateWithACorruptProofIsReplaced` |
| `--webroot` under umask 027 gave 403, also in later runs. | The modes relied on the umask. | What the command creates is readable for all. | `TestWebrootIsReadableUnderAnyUmask` |
| New terms of service stopped renewals (an earlier test of the clients). | The flag was checked before the account was known. | Without it, the command asks for the existing account. | `TestExistingAccountRenewsWithoutAgreeingAgain` |
| An interrupted `--dns-hook add` was never undone (the same test). | The error returned before the clean-up was deferred. | It is deferred first. | `TestInterruptedDNSHookIsUndone` |

The cost is one more request for renewal information per certificate. A directory of the first version has no checksums until its next
renewal, and loses its `previous-landmark.pem` once, which costs some clients a larger handshake.
