# Overlapping runs of `mtca request` left files that did not match

**Found by** an independent test of the clients (model-labelled). After two runs in one directory, `landmark.pem` was of another certificate than `standalone.pem`, and no later run repaired it.

**Cause.** Runs took no lock, and a later one only checked that the file existed.

**Fix.** A run locks the directory, except while it waits for a landmark, and then saves the small form only if its certificate is still the current one. Each run removes a derived file
that does not match.

**Cost.** A run with `--wait` fails if another one replaces its certificate.

**Tests.** `TestConcurrentRunsOrderOneCertificate`, `TestWaitingRunDoesNotSaveAReplacedCertificate`, `TestRunRepairsDerivedFiles`.
