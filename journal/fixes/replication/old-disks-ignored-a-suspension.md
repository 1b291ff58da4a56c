# Old disks ignored a suspension of the archive

**Found by** an independent test of copies and overrides (model-labelled). A shard deactivated an account during a suspension, and restarted on earlier disks.
It replayed the archive up to the suspended head, and served the account.

**Cause.** Only a majority of empty disks needed a complete archive.

**Fix.** No replica replays up to a suspended head without an override, so a leader that is missing that head serves nothing.

**Test.** `TestOldDisksWaitForOverrideAfterARecordedSuspension`.
