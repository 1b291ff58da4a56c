# A restore committed commands that the group had dropped

- **Found by** an independent test of the core log (model-labelled), and by an independent test of the operator's tools
  (model-labelled).
- **Symptom.** The backup came from a deposed leader. Its uncommitted revocation took the position of an acknowledged one, which
  left the CRLs. With an uncommitted run, `restore-log` reported a fork.
- **Cause.** Raft stores no commit index, so a restored group commits the whole log of its backup.
- **Fix.** The restore removes unsealed entries that differ from the mirrors', and events that differ from the readers'
  (`machine_uncommitted.go`). Removed revocations of certified entries are repeated at new positions. The state is flushed before
  the tile store is truncated; without that, the replay after a crash met the removed run and every replica halted.
- **Rejected.** Dropping the end of the Raft log at an override: it may be the only copy of an acknowledged command.
- **Cost.** New fields in restore steps and in the state. Restore only after all replicas are upgraded.
- **Test.** `TestRestoreDiscardsUnsealedEntriesOfTheBackup`, `TestRestoreReplacesEventsOfTheBackup`,
  `TestTruncationKeepsThePrefixAtEveryCrash`.
