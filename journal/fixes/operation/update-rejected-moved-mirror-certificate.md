# An update rejected a mirror whose CA certificate is only on its own machine

**Found by** an independent test of [the previous fix](update-confused-the-cas-of-a-mirror.md) (model-labelled), which had caused it. Once a mirror's `certificate_file` named such a path, every
change of the CA's URLs or mirrors failed, with a message that named no remedy.

**Cause.** Only a generated file name or a readable certificate identified an entry of `mirror.cas`.

**Fix.** An entry with an unreadable certificate belongs to a CA if it is the only such entry with a URL that was generated for that CA alone. A base URL serves the logs of one CA. Otherwise the
update still fails, and names both remedies. Accepting the sole entry of a mirror lost: it may be another operator's CA, which a retirement would freeze.

**Tests.** `TestUpdateChangesAnEntryWhoseCertificateIsOnlyOnTheMirror`, `TestRetirementFreezesOnlyTheRetiredCA`.
