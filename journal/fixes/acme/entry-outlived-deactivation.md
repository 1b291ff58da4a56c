# An entry in flight outlived its account's deactivation

**Found by** an independent test of ACME (model-labelled). It paused the order's shard during a finalization and deactivated the account, which was on another shard.
The resumed shard stored the entry, and it was logged.

**Cause.** The frontend's check of the account holds for a lease of 2 s, but nothing bounded the time from that check to the shard's decision.

**Fix.** The request carries the end of the lease on the monotonic clock of the shard's leader, which refuses it afterwards and in any other term. The frontend then reads the account again, and
repeats the request or fails the order. It converts the time from the last reply of that leader, and subtracts 10% of the distance. A late reply only makes the deadline earlier.

| Option | Verdict |
|---|---|
| A shorter attempt | The request waits in the shard's socket regardless. |
| The deactivation writes to every shard | It would fail whenever one is down. |
| A deadline in Unix time | Clocks may differ by 10 s, which every deactivation would have to wait. |
| The sequencer logs a null entry for a deactivated account | It would also cancel entries that were accepted before the deactivation, at the price of a lookup for each entry in the one central group. RFC 8555, Section 7.3.6 only recommends that. |

**Cost.** One more read for a finalization if the frontend has had no such reply from that shard for 2 s, and a second request after each change of leader. No finalization succeeds while a
read of the account and a round trip to the shard together take over 2 s. An entry that the leader has accepted is logged, however late its commit is.

**Tests.** `TestEntryInFlightDoesNotOutliveADeactivation`, `TestEntryIsAcceptedOnlyWithinItsLeaseAndTerm`.
