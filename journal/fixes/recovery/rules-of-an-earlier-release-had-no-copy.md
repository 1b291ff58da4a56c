# Rules of an earlier release had no copy at the sequencer

**Found by** an independent test of upgrades (model-labelled). A name was blocked on a9db680f. After the upgrade the only shard lost its disks and its archive while the frontends restarted.
`recover` said that the rules return, but the name got a certificate.

**Cause.** Only the command that stores the rules marked them for copying.

**Fix.** Once its history is checked, a leader of the first shard also numbers a list of rules that has no mark. The existing command carries that key, so no format changes. The tester's script passes.
Earlier key changes, deactivations and suspensions would need a scan of all accounts, so the upgrade still asks for new backups.

**Test.** `TestRulesOfAnEarlierReleaseAreCopiedOnce`.
