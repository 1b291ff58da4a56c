# A reader on a read-only disk refused its events

**Found by** an independent test of recent fixes (model-labelled).

**Symptom.** While one reader's disk was read-only, `restore-log` failed with "the reader is catching up". Between `next-log` and the new log's first certificate, a
restarted sequencer group waited for that reader.

**Cause.** [Such a reader](reader-exited-without-writes.md) served its head but not its events, because opening the event file writes to it. Both procedures compare events.

**Fix.** It keeps the offsets of the lists that it read at its start, and opens the file read-only for each request.

**Cost.** One `open` per request, until the disk is writable.

**Tests.** `TestReaderThatStartsWithoutWritesShowsARollback`, `TestReaderThatStartsWithoutWritesIsComparedWithAClosedLog`.
