# A damaged bundle of the tail file started no repair

**Found by** an independent test of the [spilling of bundles](open-segment-memory.md) (model-labelled), which had introduced it. One flipped bit beyond 64 MiB in the
tail file of the sequencer's leader kept an emptied mirror at size 0 until the leader restarted.

**Cause.** Only sealed segments had a repair.

**Fix.** A read lists the bundle in `CorruptBundles`. Sequencers, readers and mirrors fetch it from the sources of their segment repairs, and check it against the leaf hashes in memory.
The tail file is then written again, which blocks writes for up to a gigabyte. The first version avoided that and repaired only memory. An independent test of the operator's
tools (model-labelled) showed that a restart then dropped every entry behind the damaged record, also those cosigned after the repair.

**A wrong guess.** `ReadBundle` was suspected to deadlock on `syncMutex` within `Truncate`. By the code, neither `Truncate` nor any other caller holds that mutex while it reads.

**Tests.** `TestRepairReplacesACorruptBundleOfTheTailFile`, `TestCorruptBundleOfTheTailFileIsRepaired`, `TestCorruptSpilledBundleIsRepairedBeforeItsSegmentIsComplete`.
