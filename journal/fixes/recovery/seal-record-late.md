# A late seal record halted a healthy sequencer

- **Found by** an independent test of [seal records](rollback-delayed-checkpoint.md) (model-labelled).
- **Symptom.** A lost group's record arrived after the restore. The log grew by fewer entries than the record had, and the next restart of the group forced `--abandon`.
- **Cause.** Only a record below a signed checkpoint was ignored.
- **Fix.** A reader deletes a record whose entries differ from those that it has published.
- **Rejected.** Ordering records by Raft term, which after a restore comes from the clock.
- **Limit.** A late record that still extends the log causes a halt, which `restore-log` ends. One without entries cannot be compared, so a restart
  of the group before the log has passed it still costs a log number. Neither can fork.
  Ordinary faults do not suffice: only committed seals are recorded, so the group must first lose committed state.
- **Rejected for that limit.** Ignoring a record if the log has a certified size between the record's certified size and its size, which its own history cannot have.
  That shows two histories, but not which is the later one. A backup from before an earlier restore meets the condition for a record that was signed, and would fork.
- **Tests.** `TestLateSealRecordOfAnotherBranchCausesNoHalt`, `TestKnownIssueLateSealRecordWithoutEntriesCostsALogNumber`.
