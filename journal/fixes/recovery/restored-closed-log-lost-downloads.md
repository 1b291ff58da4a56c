# A restore across `next-log` ended downloads

**Found by** an independent test of restores (model-labelled).

**Symptom.** The sequencer was restored from before a plain `next-log`, with empty readers. Orders of log 1 since the backup stayed valid, but their
certificate URLs gave 404. Certificates that had been downloaded still verified, and could be revoked.

**Cause.** The batch records, which hold the subtree signatures, were lost with the readers. The halt for log 2 precedes the round that would certify the restored entries
again, so `next-log --abandon` publishes them in a record without signatures.

**Tried.** The closed log's last round also signed the subtrees, and readers served an abandoned record that had signatures. The reproduction passed. But an invalid order of
an ordinary abandonment then had a standalone certificate that verified, although a closed log gets no deadline check. That is worse than a 404, after which a client orders again.

**What a fix needs.** A stored size for each log, below which its entries may have been delivered, and a round that ends there. `CheckedSerial` is that size, but the restore of
the next log overwrites it before any leader signs. Even then the mirrors do not show whether the lost history had abandoned the log.

**Workaround.** Back up the sequencer after each `next-log`.

**Test.** `TestKnownIssueRestoreOfAClosedLogWithEmptyReadersEndsDownloads`.

**Later.** The [WAL archive](../../recovery-without-merging.md) closed this. `TestArchiveReturnsTheStateAfterARollbackOfEveryNode` shows it.
