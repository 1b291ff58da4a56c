# An old backup gave up entries that every node still had

**Found by** an independent test of the operator's tools (model-labelled). With pruning, `restore-log` failed with status 410 for a backup of 43 days, so the
operator ran `next-log --abandon --accept-data-loss`. A reader that later lost its disk became ready with a smaller checkpoint of that log, and without the
landmarks of valid certificates. An emptied mirror never reached its floor.

**Cause.** A restore read entries from one mirror only, and needed all of them. After any failure, `--accept-data-loss` gave up all entries and landmarks,
although the readers, which copy only from the sequencer, held them.

**Fix.** A restore tries each mirror that has the largest checkpoint, and then the readers. Their replies are verified from the frontier of the sequencer's tree.
If the readers have pruned the next entry, a command makes every replica skip to their minimum index, provided that all entries below it have expired. So `restore-log` succeeds. `--accept-data-loss` restores from
the readers in the same way when too few mirrors answer.

A store that is pruned beyond its state counts as damaged, so a crash of all replicas after the skip would have discarded every disk. The skip therefore flushes
the state and raises `copied-end` first.

**Cost.** One more field in each of two messages. The backup's last, incomplete segment cannot be compared with a pruned log. The segment roots must fit in one command
of 8 MiB, which holds those of 16 billion entries. A forked log is still abandoned at the sequencer's size.

**Tests.** `TestRestoreFromBackupThatEndsInPrunedEntries`, `TestAbandonWithoutMirrorsKeepsWhatReadersPublished`, `TestRestoreReadsTilesFromAnyMirror`.
