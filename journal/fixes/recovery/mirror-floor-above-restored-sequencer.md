# Mirrors and a restored sequencer waited for each other

- **Found by** seed 1000001476 of the simulation's recoveries.
- **Symptom.** Three restarted mirrors took a sealed size of 1 as their floor. The sequencer was restored to size 0 before any mirror received that checkpoint.
  Its rollback check waited for 3 mirrors above their floors, and they waited for an entry that no node had.
- **Cause.** A mirror read the sealed size once, although a restore can lower it.
- **Fix.** A signed seal now has a [record](rollback-delayed-checkpoint.md), which halts the sequencer and restores the entries. That leaves a seal that is
  lost before its record. So a mirror below its floor asks again every 2 s, and takes a lower answer, as a restart would. It takes no higher one,
  which a slow mirror might never reach.
- **Rejected.** Halting on a mirror's floor would cost a log number for a seal that was never signed.
- **Cost.** One request every 2 s from a mirror that is catching up.
- **Tests.** `TestMirrorMinimumSizesFollowARestoredSequencer`, which builds the seed's schedule directly, and `TestMinimumSizeFollowsALowerSealedSizeButNotAHigherOne`.
