# `incident create` waited for entries that were in the log

**Found by** an independent test of the operator's tools (model-labelled). With 3 mirrors killed, the command failed after 15 s with "1 finalized orders wait for the log", although the sequencer had committed that entry.
`--skip-backlog` included it.

**Cause.** A shard forgets an acknowledgment when its poll for the outcome returns nothing, because a restored sequencer may have lost the entry. It then sends the run again, which the sequencer rejects while the mirrors are down.

**Open.** Acknowledging a repeated run during the outage would hide the stall from the shard, which measures it by rejected runs. The empty reply could instead state the stream's next sequence number, for `GetProgress` alone.
That is a trailing field, so it needs no new protocol version. It was not built.

**Test.** `TestKnownIssueLoggedEntryCountsAsBacklogDuringAMirrorOutage`.
