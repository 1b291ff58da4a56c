# A mirror cosigned entries into a deleted file

**Found by** an independent test of the operator's tools (model-labelled), as a lead. After the deletion of its `tiles` directory, a running mirror stayed ready and
cosigned 4,400 more entries that it did not store. A sequencer replica without `logs` also stayed ready.

**Cause.** Writes and fsync of the open tail file succeed without its name. Only the end of the segment would have failed, and no recovery created the directory.

**Fix.** A synchronization checks that the tail file exists, and otherwise writes a new one. If the directory is gone, a mirror or replica opens an empty store,
and catches up as after a restart.

A reader already stopped following and reported it. It still needs a restart: creating only the directories would let it append to its deleted event file.

**Cost.** One `stat` per synchronization.

**Tests.** `TestMirrorCosignsNothingIntoDeletedFiles`, `TestReplicaCopiesALogStoreThatIsDeletedWhileItRuns`. The first passed without the fix until it made the deletion durable.
