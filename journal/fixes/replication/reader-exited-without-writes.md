# A reader on a read-only disk exited, and a restarted sequencer waited for it

**Found by** an independent test of the stored records (model-labelled). One reader and the sequencer's replicas restarted, and nothing was issued.

**Cause.** Opening the batch and event files writes them again, and the reader exited on that error, although its head and seal records were readable.

**Fix.** After EROFS, EIO or a full disk, it reads its head and events without a write, answers the rollback check, and keeps trying to open its files. Answering from the head
alone was rejected: the events may be ahead of it, and are evidence too. After EIO it still exits unless both are intact, so that a dead disk does not count as an empty one.

**Cost.** Such a reader is not ready, and supplies no entries or batch records to `restore-log`.

**Tests.** `TestReaderThatStartsWithoutWritesDoesNotStopIssuance`, `TestReaderThatStartsWithoutWritesShowsARollback`.
