# A restore without the readers' disks revoked delivered certificates

- **Found by** an independent test of the runbook's procedures (model-labelled).
- **Symptom.** Only the mirrors survived, and backups of 12 hours earlier were restored. 12 of 172 delivered certificates were in the CRLs: those in progress at either backup.
- **Cause.** The [deadline check](../../deadlines.md) revokes an entry without evidence of a timely signature, on the assumption that nobody has received it. That holds only
  while the readers, or the entry's shard, still know what was delivered.
- **Fix.** Unless the readers are current, `restore-log` exempts the entries of the mirrors' checkpoint. A shard marks the runs of an epoch that an override has ended, and their claims revoke nothing.
  An intact shard's undecided order, and an entry that only a seal record holds, are revoked as before.
- **Rejected.** Deriving the time of the first signature: mirrors keep only their last checkpoint, whose timestamp is that of the seal.
- **Cost.** If an entry really was late in the lost history, it can become valid after such a restore, because its revocation is lost with the readers. `Run` and `RestoreStep` each have one more field.
- **Tests.** `TestRestoreWithoutReadersRevokesNoDeliveredCertificate`, `TestOnlyTheBacklogFromBeforeAnOverrideIsMarkedAsRestored`.
