# A snapshot outlasted its history

A recovery seed, 1 of about 4,000, left a group waiting with a replica whose status was "copying a snapshot". The copy was complete, its source had lost
its disk, and the status hid that the replica waited for its floor. Reading the code then showed worse: after an override, the next leader's first
message installed that snapshot, and the replica acknowledged an index that the leader never had.

A replica now drops a copy that the leader's lineage excludes, and a complete copy no longer hides another reason.

Test: `TestSnapshotOfALostHistoryIsNotInstalled`.
