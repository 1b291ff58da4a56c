# An unreadable last block stopped a running node

**Found by** an independent test of the stored records (model-labelled), on ext4 with one bad block at the end of a batch file or of `events`. The reader
or sequencer replica made no progress until a restart.

**Cause.** An append to a partial block reads it first, so every retry failed with EIO. Only opening a file replaced it by a readable copy.

**Fix.** After such an append, recovery opens the batch file again, and the node copies the lost records. For `events` the reader opens all its files again,
but only if the end cannot be read either: a disk that merely refuses writes should not stop it from serving.

**Tests.** `TestAppendsResumeAfterTheLastBlockBecomesUnreadable`, `TestEventFileWithAnUnreadableEndIsLost`.
