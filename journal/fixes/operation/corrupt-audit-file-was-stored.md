# A flipped bit in `audit/` became a wrong record

**Found by** an independent test of administration (model-labelled). The stored record named another serial number, and `check-storage` found nothing.

**Cause.** Those files had no checksum.

**Fix.** They end with a CRC-32C, which the node and `check-storage` verify. A corrupt file is renamed, and leaves a `records-omitted` record. It costs 4 bytes a file.

Reading the code had also shown that a process which stalled for a whole timeout before its first attempt took the records for sent. That is now an error.

**Tests.** `TestCorruptSpoolFileIsReportedInsteadOfSent`, `TestStalledRecorderDoesNotReportUnsentRecordsAsSent`.
