# The check for lost nonces did not know of a run's faults

**Found by** `make test` on 2 cores. `TestIncidentConcurrentFinalizationAndFrontendCrash` failed with "refused a fresh nonce without a fault", after it had killed both frontends.

**Cause.** A subscriber fails its test at a `badNonce` unless its `testcluster.Cluster` has had a fault or the response took a second. A recorded run injects its faults elsewhere, so that
cluster never had one. A restarted frontend must reject the nonces of its earlier process.

**Fix.** The run tells its subscribers of its first fault. Before it they are as strict, and the history still checks that no nonce is accepted twice.
