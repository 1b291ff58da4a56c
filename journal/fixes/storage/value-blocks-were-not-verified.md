# A flipped bit in a table that `check-storage` did not find

**Symptom.** `TestCheckStorageFindsCorruptionToEveryKindOfFile` failed once: a shard's newest table had a flipped bit at a quarter of its length, and the command found no damage. The file was not kept.

**Search.** Every bit position that was tried in 16 tables of a passing run was detected. Pebble's `ValidateBlockChecksums` reads every kind of block except value blocks, which hold the older versions
of a key that an open snapshot keeps. Since the write buffer, a shard's newest table can be such a compaction's output: it was on 7 of 36 replicas of six further runs, each time with two versions of one key.
In the one that was examined, the byte at a quarter of its length is in the value block.

**Effect.** None on answers. No reader needs such a value after its snapshot is closed, and a read verifies the block.

**Fix.** Tables are written without value blocks, which suit versioned keys that this project does not have. Reading every value in the scrub would have doubled its reads.
Five bytes of a constructed table with only a deleted range were not verified either. They are probably the trailer of an empty block.
