# Late orders sustained a backlog

**Found by** the scenario `leader-faults` at 80% of the capacity: 67 and 72% of the orders within 10 s, with a backlog that lasted for minutes.

**Cause.** Retries go ahead of first attempts. With a backlog of more than about 6 s, every order was therefore refused once or twice, waited among the retries,
and was admitted when it was late already. Its client then timed out and closed the connection, so the work was lost and the next order needed a handshake. The
cluster delivered 60 to 70% of its capacity, which is less than the load.

**Fix.** An order that is late in any case yields. After 7 s it no longer goes ahead, and a refusal that makes it late has a `Retry-After` of 10 to 30 s.

Orders within 10 s in `frontendModel`, with clients that give up after 15 s and, in parentheses, after 60 s:

| Variant | 80% load, 2.5 s of each 10 s without a shard | 90% load, half of the CPU for 20 s | 80% load, one stall of 5 s |
|---|---|---|---|
| Before | 74 (68)% | 87 (58)% | 99.2 (99.2)% |
| No priority and a long delay, both after 7 s | 83 (74)% | 89 (76)% | 99.2 (99.2)% |
| The long delay from the second refusal | 92 (81)% | 90 (77)% | 99.2 (99.2)% |
| Also from the first, while 256 retries wait | 95 (86)% | 92 (73)% | 95.4 (95.3)% |
| **Also from the first, while 2,048 wait** | 92 (83)% | 91 (76)% | 99.2 (99.2)% |
| The same, but late orders keep their priority | 91 (79)% | 89 (55)% | 99.2 (99.3)% |

One pair of clusters side by side gave 88.3% before and 92.2% after, with 12,505 and 991 timeouts, at 1,145 and 1,086 orders/s.

**Cost.** An order that is deferred takes 10 to 30 s longer, even if the backlog ends sooner. The table of attempts grows from 1 to 2 MiB.

**Test.** `TestLateOrdersDoNotSustainABacklog`.

## What remains
No order of service creates capacity. If failovers leave less than the load, the difference is late. The 99% need faster failovers or cheaper
orders, handshakes and refusals ([sustained-overload.md](../../sustained-overload.md)). A handshake cannot be refused with 503 without doing it, and closing it sooner made
clients reconnect sooner. The `TestKnownIssue` tests in `internal/admission` show these on the real gate, with the CPU times of the model as constants.
