# Overrides on two histories elected no leader

**Found by** seed 2002003175 of `mtca-sim simulate`. It was not run on real processes, and the cause is from the seed's log and from reading.

**Symptom.** A shard loses one replica for good, and the disk of a second. That one replays an old archive, up to index 25 of an earlier history, and gets an override just after the third has crashed.
The third returns with 414 applied entries, and gets an override too. Both then report only "no leader".
Seed 2003000717 ends alike with one override, during which the intact replica did not respond.

**Cause.** The first replica has joined, so it no longer runs the restart rule, which would set its superseded data aside. With the dead replica, no leader exists that could tell it.
[A backup that repeats an override](backup-repeated-an-override.md) ends in the same state.

**Not fixed.** A joined replica without a leader should compare its history with its peers' again. It was found too late for such a change of the restart rule and its independent test. No data is lost.

**Test.** `TestKnownIssueOverridesOnTwoHistoriesElectNoLeader`.
