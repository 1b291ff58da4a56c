# The daemon ordered in a loop, and overlapping runs repeated the hook

**Found by** an independent test of the clients (model-labelled).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A hook that moved `key.pem` caused 90 orders in 10 s. | The hourly limit applied only to an unchanged certificate. | It starts at each finalization, and applies to every order. | `TestDaemonDoesNotOrderInALoopIfTheHookMovesTheKey` |
| On a full disk, each retry issued and discarded a certificate. | A failure after the finalization forgot the order. | The daemon keeps the order and its key in memory, and repeats only the download, verification and saving. | `TestCertificateThatWasNotSavedIsNotOrderedAgain` |
| A second run repeated the hook and exited with 1. | It checked the marker before it had the lock. | It checks again under the lock. | `TestOverlappingRunsExecuteTheHookOnce` |

The hourly limit alone would have delayed a renewal by up to an hour after the disk was freed, and still used 24 certificates a day. An order whose certificate
the verifier rejects is dropped after `--check-interval`, and at least an hour, because the CA's shares may have changed back.
The cost: a certificate that is damaged within an hour of its order is replaced only after that hour.

The first fix also postponed the kept order by the hourly limit, so the daemon called a revoked certificate current. Its test had no earlier certificate and missed
that; the original reproduction found it, and the test now renews a revoked certificate.
