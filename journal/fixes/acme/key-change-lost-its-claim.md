# A confirmed key change lost its claim

**Found by** an independent test of [the overlap of the copies](key-change-waited-twice.md) (model-labelled), which had introduced it. The new key's shard could not reach the sequencer, the key change
got 200, and that shard was restored. The key then found no account, was certified, and became the key of a second account.

**Cause.** Nothing waited for the copy of the claim. Within one shard too, a batch could end between the account and its claim.

**Fix.** The claim's copy is required. A claim for an account on another shard is copied before the account changes. Within one shard, required claims precede accounts in the batches, so one wait covers both.
A wait after the account's update was rejected: a key change that got 503 would take effect, and could still lose its claim.

**Cost.** A key change across shards waits for two copies again. With two shards, 5 of 20 key changes got 503 at a round trip of 240 ms, and 7 of 20 at 1.3 s for each fsync of the sequencer. All took effect.
With one shard, none got 503. [A later fix](key-change-retry-refused.md) shortened the path and made the retry succeed.

**Tests.** `TestClaimForAnotherShardWaitsForItsCopy`, `TestClaimOfAKeyChangeIsCopiedBeforeItsAccount`.
