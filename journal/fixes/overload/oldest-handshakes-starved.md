# The oldest handshakes of a backlog were never served

**Found by** the scenarios `sequencer-kills`, `leader-faults` and `slow-mirror` at 80% of the capacity: thousands of requests were unanswered after 8 s, against the promised 6 s.

**Cause.** Two rules together. The handshakes of a network whose retries wait yielded without a limit, so their queue grew past 2 s. From 2 s the
queue served its newest first, so the older ones waited until their clients left, even while the queue was not growing.

**Fix.** A handshake that has waited for 2 s no longer yields. The newest go first only from 5.5 s, when the oldest is late in any case.

Two clusters ran side by side on a busy machine, each with its servers on 2 cores, at 1,500 orders/s with 18 kills of the sequencer's leader:

| Version | Unanswered after 8 s | Longest answered request, s | Orders within 10 s, % |
|---|---|---|---|
| Before | 9,671, 1,556, 0, 5,735 | 8.0, 8.0, 6.1, 8.0 | 68, 74, 79, 67 |
| In order until 5.5 s | 456, 19, 1,185 | 8.0, 8.0, 8.0 | 81, 79, 77 |
| **Also, yielding ends after 2 s** | 0, 0, 0 | 4.7, 4.5, 4.5 | 69, 78, 86 |

Giving such a handshake nine times the turns instead of three also met the 6 s in `frontendModel`, but left 96.2% on time after a stall of 5 s, against 99.4%. Closing it
after 5 s was not tried again: that is no answer, and clients reconnect at once.

**Cost.** In the model, 93.5% of the orders are on time instead of 95.2% after 10 s with half of the CPU, and 87.6% instead of 90.2% with repeated failovers. The clusters
showed no such loss. At 2,000 orders/s with a connection each, from many addresses, 36 and 34% were on time instead of 36 and 40%.

**Test.** `TestNewConnectionsOfABacklogAreServedWithinSixSeconds` fails without either change.

## What remains
A 503 needs a handshake, so no order of service answers connections that arrive faster than the CPU performs handshakes. `TestKnownIssueHandshakesOfABacklogWaitBeyondSixSeconds`
now shows that case. Its earlier one, 10 s with half of the CPU, fell from 10.1 to about 6.05 s, which still misses but is too close for a test. The model also misses with repeated failovers of a
shard, at 7.3 s, and after a long stall beside a flood.
An independent review (model-labelled) found that the new workload left no case at 80% load, so the test now has the failovers too (7.3 to 7.9 s in 12 runs).
