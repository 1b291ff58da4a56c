# After the upgrade, a replay of the archive halted the sequencer

**Found by** an independent test of the recovery's fixes (model-labelled), with an archive in which the third release had run `recover`.

**Cause.** Two fixes made a recovery keep renewal windows and parts of sets. They changed what stored commands do, so a replay gave later events other positions than the readers had.

**Fix.** The leader marks its commands with `DefersAllKinds`. A command without that mark does what it did.

**Test.** `TestCommandOfAnEarlierReleaseDefersNoRenewalWindow`.
