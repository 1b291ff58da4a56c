# The check for lost nonces did not know of a run's faults

**Found by** `make test` on 2 cores. `TestIncidentConcurrentFinalizationAndFrontendCrash` failed with "refused a fresh nonce without a fault", after it had killed both frontends.

**Cause.** A subscriber fails its test at a `badNonce` unless its `testcluster.Cluster` has had a fault or the response took a second. A recorded run injects its faults elsewhere, so that
cluster never had one. A restarted frontend must reject the nonces of its earlier process.

**Fix.** That test discards its one nonce from before the restart, so every `badNonce` still fails a recorded run's subscriber.

**First attempt:** the run told its subscribers of its first fault. A review (model-labelled) judged that weaker, because a partition or a paused mirror then excused a lost nonce too.
