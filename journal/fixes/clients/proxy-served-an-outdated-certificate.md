# The proxy served an expired or revoked certificate

**Found by** an independent test of the clients (model-labelled).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a suspension or a clock step, it served an expired certificate for hours. | One sleep on the monotonic clock | It wakes every 10 s, and a task is due by either clock. | `TestTaskIsDueOnceEitherClockReachesItsTime` |
| It resumed a session of a removed `previous-landmark.pem`. | A ticket was bound to the newest serial number, which can also repeat among CAs. | It is bound to the hashes of all loaded certificates. | `TestProxyDoesNotResumeTheSessionOfARemovedCertificate` |
| The same, if the files were reloaded during the session's first handshake. Repeated runs of that test found it. | The ticket had the hashes from the end of the handshake, and each resumption renewed it. | A handshake during which the certificates change gives a ticket that resumes nothing. | `TestSessionIsNotResumedIfItsCertificateWasReplacedDuringTheHandshake` |
| A revoked `previous-landmark.pem` stayed while the account or a renewal failed. | The check followed both. | It precedes them. | `TestUnavailableAccountDoesNotKeepARevokedPredecessor` |

The wall clock alone would have stopped the daemon after a backward step.
