# A slow or resumed finalization skipped later restrictions

**Found by** independent tests of ACME, revocation and the protocols (model-labelled). A `processing` order was certified with a key or name
that had been blocked meanwhile, with an account's key, or after its account's deactivation.

**Cause.** Only the finalize request checked the key and the account, and the policy was loaded before a CAA check that can take 10 s.
A poll could resume the order for up to 8 hours without either.

**Fix.** Each attempt to store the entry builds it with the current policy. If the finalize request is over 500 ms old, the attempt also
repeats its checks of the account and the key, and a refusal makes the order `invalid`. An attempt lasts at most 3.4 s, which bounds the
age of a check. An entry that the shard has stored has its sequence number, and is logged unless the sequencer has blocked its key.

That bound did not hold for a request that [waits in the socket of a paused shard](entry-outlived-deactivation.md).

**Tests.** `TestFinalizationInProgressMeetsLaterRestrictions`, `TestResumedFinalizationChecksItsKey`.
