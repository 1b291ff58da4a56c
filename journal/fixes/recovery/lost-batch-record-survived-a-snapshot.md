# A batch record of a lost history survived a snapshot

**Found by** independent tests of replication and of the cluster's record (model-labelled). A download changed its bytes, or a replica halted for good at a gap in its records.

**Cause.** A copy fetched only the records after the stored ones. Those may include a record beyond the applied state, which is valid for the entries but was never committed in this history.

**Fix.** The store knows the applied certified size. It deletes the later records before a copy, and no longer serves them to peers or readers, which was a second way to spread one.

**Rejected.** A durable deletion is needless: after a crash the next copy deletes again, and the state machine compares each later record.

**Cost.** One small allocation for each command of the sequencer. A repeated copy from a peer fetches those records again; a repeated import of one snapshot does not.

**Tests.** `TestSnapshotReplacesUncommittedBatchRecords`, `TestUncommittedBatchRecordsAreNotServed`.
