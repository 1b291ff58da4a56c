# No revocation list in a mirror outage

An independent test of the clients (model-labelled) found this regression. With 3 mirrors down, a restart of the sequencer's leader and a reader
made every `mtca snapshot` fail with 503.

**Cause.** A new leader signed no list before a quorum of mirrors had answered, and readers do not store it.

**Fix.** The leader signs it as soon as it has ruled out a rollback, for which a majority of replicas that kept running suffices. A stored list would
have helped for only 2 hours. After a restart of the whole group the leader still waits for the mirrors.

**Test.** `TestNewLeaderSignsTheRevocationListWithoutMirrors`.
