# A site that had renewed in time sent a revoked certificate

**Found by** an independent test of the clients (model-labelled), which followed the runbook's mass replacement. The manual's TLS server also failed to start without `previous-landmark.pem`.

**Cause.** `mtca request` kept the earlier small form after a renewal in a moved window, and never looked at it again. `mtctls.LoadCredentials` required every named file.

**Fix.** The command does not keep a certificate [whose window has moved](request-files.md), and each later run removes the file if its window has changed. `LoadCredentials` skips a missing
file if it has a standalone certificate.

**Cost.** One more request for renewal information in each run.

**Tests.** `TestCertificateWhoseWindowMovedLateIsNotKept`, and the subtest "revocation of the previous certificate" of `TestRequestCommand`.
