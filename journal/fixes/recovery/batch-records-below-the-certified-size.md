# A snapshot or a repaired state kept stale batch records

**Found by** reading the [earlier fix](lost-batch-record-survived-a-snapshot.md) (model-labelled). The corrupt state was reproduced on three replicas in one process, and the snapshot on the log store alone.

**Cause.** No root covers the batch records. A replica notices a stale one only when it applies the entry that replaces it, or if it lies beyond its certified size. Two paths skip such entries:
a snapshot from after a `recover` that replaced applied records, and the replacement of a corrupt state database, which leaves the log store alone.

| Option | Result |
|---|---|
| Compare the records with a peer's, backwards until they agree | An equal record proves nothing about earlier ones, and a lagging peer has the old ones. Rejected on paper. |
| A hash of the last record in the state | After a crash within a restore, the store is rightly ahead of the state, and would never match. Rejected on paper. |
| A file with the applied size, written at each flush | A mistake would delete records on all replicas at an ordinary start. Rejected on paper. |
| **The state lists where restores have replaced records** | Chosen for snapshots. A copy deletes from the first replacement that the replica has not applied, and then asks only the snapshot's source. |
| **Copy all records again** | Chosen for a corrupt state, and only if a history has started since the base of the replica's Raft log. The old files are renamed. |

**Wrong guess.** That one skipped `recover` suffices. It replaces records only back to the last common boundary, so the copy already noticed the overlap, and `TestReplicaThatSkipsARestoreReplacesItsBatchRecords`
also passes without the fix. It takes a second replacement that restores the replica's last boundary.

**Cost.** One number in the state for each such restore. The second path lengthens an outage by the copy of the records; that was not measured.

**Tests.** `TestSnapshotDeletesBatchRecordsThatARestoreReplaced`, `TestStateRepairKeepsNoBatchRecordOfALostHistory`.
