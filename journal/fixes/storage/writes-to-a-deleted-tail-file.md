# A mirror cosigned entries into a deleted file

**Found by** an independent test of the operator's tools (model-labelled), as a lead. After the deletion of its `tiles` directory, a running mirror stayed ready and
cosigned 4,400 more entries that it did not store. A sequencer replica without `logs` also stayed ready.

**Cause.** Writes and fsync of the open tail file succeed without its name. Only the end of the segment would have failed, and no recovery created the directory.

**Fix.** A synchronization checks that the tail file exists, and otherwise writes a new one. If the directory is gone, a mirror or replica opens an empty store,
and catches up as after a restart.

**The other files.** That left a reader, and a mirror without its log's directory, waiting for a restart. Reading the code showed the same mistake in four more files:

| File | Mistake | Fix |
|---|---|---|
| A mirror's `state` | Created again without an fsync of its directory | Treated as a new file |
| `events` | Appends went to the deleted file. | The reader opens all its files again, also for a missing tile store, and is not ready until it has caught up. It keeps its checkpoints. |
| The last batch file | The same, until a read noticed it; the repair needed the directory. | A synchronization marks it for repair, which creates the directory. |
| `seals/` | A repeated record was acknowledged from memory, and later ones failed. | The store starts again. |

A node also writes `owner.json` again, without which its next start would refuse those files. A directory that was replaced as a whole has no lock until
that start. Idle and closed logs needed [another fix](../mirrors/idle-mirror-answered-from-memory.md).

**Cost.** One `stat` per synchronization of each file.

**Tests.** `TestRunningNodesReplaceDeletedFiles`, `TestNoSealRecordIsAcknowledgedFromADeletedDirectory`, `TestMirrorCosignsNothingIntoDeletedFiles`, `TestReplicaCopiesALogStoreThatIsDeletedWhileItRuns`. The first passed without the fix until it made the deletion durable.
