# A gap behind an abandoned log stalled a restored shard, and the status was healthy

- **Found by** an independent test of restores (model-labelled).
- **Symptom.** Both groups were restored from before a `next-log --abandon`. Every new order stayed `processing`, and `mtca status` exited with 0.
- **Cause.** The shard's backlog had sequence numbers without a range. [The earlier fix](restore-left-a-gap-without-outcome.md) guessed from the neighboring ranges whether they could still claim a restored entry,
  and waited if in doubt. Only a landmark ended that wait, and a landmark needs a new entry.
- **Fix.** The guess is gone. A number that has no range after its run was applied can claim nothing, so it fails. The leader keeps that run's interval in memory; a shard without an outcome submits again anyway.
  A shard's leader reports an outage if the sequencer accepts its runs for a minute and the backlog does not advance.
- **Rejected.** Storing a range for such numbers: replicas of different versions would apply the run differently.
- **Cost.** While entries are unclaimed, a gap fails at the rate of one run, of 1 MiB, in about two long polls (4 s).
- **Tests.** `TestLostEntriesOfAnAbandonedLogHaveAnOutcome`, `TestStalledBacklogIsAnOutageOnlyWithAReadySequencer`. `TestEntriesThatARestoreSkipsHaveAnOutcome` now submits the backlog, as a shard does.
