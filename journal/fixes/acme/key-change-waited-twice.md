# A key change waited for two copies

**Found by** an independent test of [the copy of the accounts](../recovery/shard-rollback-lost-accounts.md) (model-labelled), which had introduced it. With a round trip of 240 ms, or 0.8 s for each fsync of the
sequencer, most key changes got 503, although they took effect.

**Cause.** The copy of the claim preceded the update of the account, and the wait for the account's copy ended after 1.5 s with a retry. With the leases, that exceeded the 5.5 s of a response.

**Fix.** The claim's reply does not wait. The claim is copied with the account, or on another shard during the 2.2 s of the leases. A required copy is awaited for a whole attempt of the call.

**Cost.** A claim on another shard [could be lost](key-change-lost-its-claim.md), so its reply waits again.

**Test.** `TestCopyOfAKeyChangeOverlapsTheLeases`.
