# A node that was down during a change acted on its earlier cluster file

**Found by** an independent test of the operator's tools (model-labelled), in three forms. `mtca status` exited with 0 in each.

- A sequencer leader that had missed a CA's activation confirmed a key compromise, and the new CA's certificate with that key stayed valid.
- A frontend that had missed a shard answered 404 for its orders and 403 for their revocation. `evidence` and `audit` found no record.
- A shard leader that had missed an activation kept the leadership, and no order of the new CA completed.

**Cause.** Each node took its own file for the whole cluster.

**Fix.** A node [confirms the topology with its peers](../../outdated-cluster-files.md) before each such answer, and otherwise responds with an error. The same check covers orders lists, revocation by control of the
names, renewals at a limit, renewal information, and the sequencer's commands that read all shards. `recover` counts the shards that only the peers know, so that those learn of a lost log too. An outdated replica is ineligible to lead, and an outdated node is a fault in the status.

**Cost.** Between the first and the last reload of an activation or a retirement, `mtca status` exits with 1, and leaders move to replicas that have reloaded. A report of a compromised key gets 503
until one replica of its sequencer has reloaded an activation.

**Tests.** `TestFrontendThatMissedAShardDeniesNoOrder`, `TestNodesThatMissedAnActivationConfirmNoKeyCompromise`, `TestShardLeaderThatMissedAnActivationTransfersLeadership`,
`TestSequencerReplicaThatMissedShardsOmitsNone`.
