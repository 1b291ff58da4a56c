# `check-storage` passed a mirror that had lost a whole log

**Found by** a review of the command against its requirement to find the loss of every kind of file (model-labelled).

**Cause.** A log that was never used has no files either, and nothing outside a log's directory recorded it.

**Fix.** The first write of `state` after each start creates an empty file beside the directory, so data of the first release gets one too. A list in
`owner.json` was rejected, because that file is repaired by comparison with its expected contents.

**Cost.** One more file per log.

**Test.** `TestCheckStorageFindsCorruptionToEveryKindOfFile`.
