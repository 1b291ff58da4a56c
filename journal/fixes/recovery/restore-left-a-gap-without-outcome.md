# After a restore of both groups from old backups, a shard never issued again

**Found by** an independent test of the operator's procedures (model-labelled), with backups of a shard and the sequencer that were 10 days old. All nodes
were ready, and every new order stayed `processing`.

**Cause.** `restore-log` takes the map of sequence numbers from the batch records, and skips the expired ones. The shard's backlog lay in that gap.
[The earlier fix](restored-backlog-without-outcome.md) gave an outcome only to numbers before the *first* range.

**Fix.** Any used number without a range fails, up to the next range. The answer still waits if an unclaimed entry may belong to the gap. A restore under
load leaves such entries for a day, so a gap that starts among expired entries waits only for those that precede its end.

**Cost.** One scan of the unclaimed entries for each reply about such a gap.

**Test.** `TestEntriesThatARestoreSkipsHaveAnOutcome`.
