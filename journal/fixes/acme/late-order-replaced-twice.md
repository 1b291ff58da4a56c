# Two valid orders replaced one certificate

**Found by** an independent check of recorded histories (model-labelled). It delayed the message that stores an order with `replaces` for 13 s, while the client tried again at another frontend.

**Cause.** A claim whose order was missing after 11 s could be taken over, on the assumption that the order would not arrive anymore. Its shard accepted it for 5 minutes.

**Fix.** Before the takeover, the frontend commits a cancellation on that order's shard, which then refuses to create it. A shorter limit on the shard would depend on clocks that may differ by 10 s.

**Cost.** One more write for a takeover, and a new command.

**Test.** `TestClaimOfAReplacementThatWasNeverStoredExpires`.
