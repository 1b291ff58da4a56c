# A stalled reader hid a revocation

**Found by** an independent test of the clients (model-labelled). With a reader whose fsync hung, a certificate that was issued and revoked meanwhile got its usual renewal window.

**Cause.** The reader checked the age of its view only for serial numbers that it had. For others it sent an empty status, which the frontend completed from the sequencer and the shard as "not revoked".

**Fix.** The age limit applies to that answer too, so the frontend asks another reader or answers 503.

**Test.** `TestStalledReaderGivesNoStatusBeyondItsView`.
