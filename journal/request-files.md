# `mtca request` left certificates that a server must not send

Found by an independent test of the clients (model-labelled).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After the runbook's mass replacement, a site that had renewed in time sent its revoked `previous-landmark.pem`. | That file was judged only at the renewal, where an early window counted as usable. | It is not kept after a window in the first third of the lifetime, or with an explanation. Each run removes it if its window has changed since. "The window has ended" would remove every one within hours. | `TestRequestCommand` |
| Overlapping runs left another certificate as `landmark.pem`, for good. | No lock, and only the file's existence was checked. | Runs lock the directory, compare the serial number before they save, and repair the derived files. | `TestWaitingRunDoesNotSaveAReplacedCertificate`, `TestConcurrentRunsOrderOneCertificate`, `TestRunRepairsDerivedFiles` |
| The manual's server did not start without one of the optional files. | `LoadCredentials` required all. | It skips a missing one if another has a standalone certificate. | `TestRequestCommand` |

`order.json` gains a field. Without it, the first run removes `previous-landmark.pem`, and clients get the standalone form instead.
A certificate that is revoked without notice after its replacement is still sent until the next run.
