# Old disks ignored a suspension of the archive

**Found by** an independent test of copies and overrides (model-labelled). A shard deactivated an account during a suspension, and restarted on earlier disks.
It replayed the archive up to the suspended head, and served the account.

**Cause.** Only a majority of empty disks needed a complete archive.

**Fix.** No replica replays up to a suspended head without an override, so a leader that is missing that head serves nothing.

A store that fails at once records nothing, so a suspended shard also sends its position to the sequencers, and its history check compares that.
Waiting for that record before the first acknowledgment was rejected: the shard would then stop whenever the archive and the sequencer fail together.

**Cost.** One command of the sequencer every 2 s for each suspended shard. A loss before the first record, or while the sequencer is unreachable, stays unnoticed.

**Tests.** `TestOldDisksWaitForOverrideAfterARecordedSuspension`, `TestShardNoticesALossDuringAnUnrecordedSuspension`.
