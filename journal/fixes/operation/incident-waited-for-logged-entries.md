# `incident create` waited for entries that were in the log

**Found by** an independent test of the operator's tools (model-labelled). With 3 mirrors killed, the command failed after 15 s with "1 finalized orders wait for the log", although the sequencer had committed that entry.
`--skip-backlog` included it.

**Cause.** A shard forgets an acknowledgment when its poll for the outcome returns nothing, because a restored sequencer may have lost the entry. It then sends the run again, which the sequencer rejects while the mirrors are down.

**Fix.** A reply without outcomes states the stream's next sequence number, in a trailing field. The shard reports its progress from that, and still repeats the run. Acknowledging that run instead would have hidden
the stall from the shard, which measures it by rejected runs. A new leader of the shard learns the number too, so `block` no longer fails for logged entries after a failover during the outage.

**Test.** `TestProgressCountsLoggedEntriesDuringAMirrorOutage`, `TestReplyWithoutOutcomesHasTheNextSequence`.
