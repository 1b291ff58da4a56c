# After a restore, valid certificates could not be revoked

- **Found by** an independent test of the core log (model-labelled), and by an independent test of the operator's tools
  (model-labelled).
- **Symptom.** revokeCert and renewal information gave 404, and `admin evidence` found no record: after a restore with empty
  readers while the shard was idle, and after a second restore from one backup.
- **Cause.** An entry outside the readers' batch records gets its shard only when that shard submits it again. An idle shard never
  does, and such a claim is in no batch record, so the next restore lost it.
- **Fix.** A logged entry without a known shard is looked up by its serial number on every shard. A restore also lets shards claim
  the entries that a batch record does not locate, even below the high-water mark; otherwise they got a second leaf, or their
  shard waited for good.
- **Rejected.** A periodic empty run from each shard: it misses earlier epochs and any shard that is away for a day.
- **Test.** `TestCertificatesStayRevocableAfterRestoreWithoutReaders`, `TestSecondRestoreFromOneBackupKeepsClaims`.
