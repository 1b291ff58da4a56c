# Two parts of the simulation failed on new schedules

**Found** when earlier seals changed the schedule of every seed. Neither is a fault of the product, and both seeds passed on the same schedule once the simulation was corrected.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| 5 of `TestCheckpointThatNoMirrorHasReceivedGetsNoSecondRoot` | `recover` found no batch record for a size that the reader had published. | The reader's stand-in stored a head after one reply, although a restored replica had only some of its records. A real reader asks for the rest. | It stores a head only with all records. |
| 2000000009 | The sequencer waited for an override during a loss of the shard. | The groups share the archive's store, and the shard's loss restored a backup of it from a history that the sequencer had lost before. That [needs an override](../../../docs/design/replication.md#the-archive), which only the shard got. | At first a loss restored no backup from before the other group's last loss. Now [the operator follows that advice too](../../replaced-tests-review.md#changes-since-a9db680f). |

`TestArchiveSeeds` also requires that a seed suspends the archive, which none of its 90 did on the new schedules. Five of them now start with an outage of the archive that is long enough, and that lasts into their faults. The first version had it after the faults, which an independent check (model-labelled) judged weaker.
