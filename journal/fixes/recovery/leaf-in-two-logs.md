# After `recover`, an order had a leaf in two logs

**Found by** [a review of the tests](../../replaced-tests-review.md) (model-labelled). `TestRollbackSeeds` permitted it. Without that exemption, 14 of its 80 seeds failed.

**Cause.** An upload of the lost history can complete on a mirror after `recover` has read that mirror. The sequencer cannot know such an entry, so it logged the shard's repetition in the next log.

**Fix.** The command that closes a halted log carries a time before which the lost history has ended. For a day, an entry that was built before it and claims no restored index becomes a null
entry, so its order fails. The time is the start of the halted leadership, plus the 10 s by which a frontend's clock may be ahead, but no later than the closing.

| Option | Verdict |
|---|---|
| Read the mirrors again after the closing | No wait bounds a delayed upload. |
| The shard marks the entries that it has sent before | It needs no clock. But a halted sequencer's rejection can follow an attempt that the lost history accepted, so every order of the halt would fail too. |
| Fail all that the shard finalized before it learned of the loss | Fails new orders for up to 2 s after the recovery. |

**Cost.** The orders in flight at the loss fail, and so do those of the first 10 s of the halt. For a day after a recovery, the sequencer parses each entry's validity once more.

**Limit.** `notBefore` counts seconds, so the loss and the end of `recover` must be in different seconds, on the frontend's and the sequencer's clocks.

**Tests.** `TestRollbackSeeds` now forbids any second leaf. `TestRestoreDiscardsUnsealedEntriesOfTheBackup` and `TestCheckpointInFlightDuringARestoreGetsNoSecondRoot` expect null
entries where they expected certificates. `TestRecoveryAfterRollbackOfTheGroup` finalizes its last orders after the recovery, not in the first second of the halt.

Without claims a repeated entry now becomes a null entry too, so the seeds no longer detect that mutation. `TestRecoveryAfterRollbackOfTheGroup` does.
