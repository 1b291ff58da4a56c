# A new account's key was certified

**Found by** a review of the documented limits, and reproduced by an independent test of ACME (both model-labelled). Directly after a
registration at one frontend, another one certified that key in 29 of 30 orders, and for as long as it was cut off from the key's shard.

**Cause.** A miss in a Bloom filter that followed the shards with a delay counted as proof that no account had the key.

**Fix.** Each finalization with a key of a type that accounts can have reads the key index linearizably, and the filter is gone. A lease on
the filter was rejected on paper: it delays every registration, and fails under the same partitions as the read.

**Cost.** One more read per order. A finalization gets 503 while the shard of its key is unavailable, even if its order and account are elsewhere.

**Test.** `TestKeyOfAnAccountFromAnotherFrontendIsNotCertified`.
