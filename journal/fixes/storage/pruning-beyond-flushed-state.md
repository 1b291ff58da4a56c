# A sequencer replica pruned what its flushed state needed

**Found by** an independent test of mirrors and storage (model-labelled).

**Symptom.** On a quiet CA with `retention_days`, one `kill -9` halted a replica permanently with "the log store does not
match the state database: data is pruned". A kill of all three left no way back.

**Cause.** Pruning followed the applied state. The state database has no write-ahead log and is flushed by volume, so after
42 quiet days the durable state still named a size in a pruned segment, and `ErrPruned` had no recovery.

**Fix.** Maintenance asks the store's owner before it raises the minimum index. `Sequencer.ReleaseEntries` flushes the state
and answers with the start of the next landmark, which also covers a CA that was down for 42 days between a certification
and its landmark. `ErrPruned` in `Load` or `Apply` now counts as a damaged disk. That is still needed: a snapshot's copy can
skip ahead and then be interrupted.

**Cost.** One flush per pruned segment.

**Tests.** `TestGroupSurvivesACrashAfterPruning`, `TestReplicaRecoversFromAStoreThatIsPrunedBeyondItsState`,
`TestPruningKeepsWhatTheOwnerNeeds`.
