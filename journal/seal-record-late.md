# A late seal record halted a healthy sequencer

- **Found by** an independent test of [seal records](rollback-delayed-checkpoint.md) (model-labelled).
- **Symptom.** A lost group's record arrived after the restore. The log grew by fewer entries than the record had, and the next restart of the group forced `--abandon`.
- **Cause.** Only a record below a signed checkpoint was ignored.
- **Fix.** A reader deletes a record whose entries differ from those that it has published.
- **Rejected.** Ordering records by Raft term, which after a restore comes from the clock.
- **Limit.** A late record that still extends the log causes a halt, which `restore-log` ends. One without entries cannot be compared, so a restart
  of the group before the log has passed it still costs a log number. Neither can fork.
- **Test.** `TestLateSealRecordOfAnotherBranchCausesNoHalt`.
