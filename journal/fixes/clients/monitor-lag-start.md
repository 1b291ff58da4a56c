# The monitor dated lag wrongly

**Found by** an independent test of the clients (model-labelled).

**Symptoms.** With a new state directory, `--once` passed a mirror that served nothing of a busy log. With its clock 6 minutes ahead, the monitor
reported healthy sources as `lagging` in 24 of 60 runs.

**Cause.** Lag counted from the CA's timestamp on the newest checkpoint, which is always recent in a busy log, to the local time.

**Fix.** It counts from the first signed landmark that the source lacks, if that is earlier. The CA's times are converted to the local clock with the
`Date` field of its checkpoint responses. That field is not signed, so it can only postpone the start, and not beyond the first observation.

A second test showed that this missed a stalled reader, whose landmarks are as old as its checkpoint. `--once` therefore also waits for a source whose
checkpoint is over `--max-lag` older than the latest, until it catches up or exceeds that lag.

**Rejected.** The time of the source's own checkpoint alone: after an idle period it accuses a source that is 1 s behind. The `notBefore` of the first
missing entry: it is backdated, and an entry can wait on its shard.

**Cost.** One request to the CA for each pass over a source that has newly fallen behind. A first run can take `--max-lag` longer if a source has stalled.

**Tests.** `TestLagCountsFromTheFirstLandmarkThatASourceIsMissing`, `TestClockThatIsAheadIsNotLag`,
`TestSingleRunWaitsForASourceWithAnOldCheckpoint`.
