# Admission control

The figures on shares between clients come from an unreleased build that also had speed changes, the storm mix and the `greedy-` scenarios.
They were not measured again.

## Problem

At 5 times its capacity a cluster should still deliver 85% of that capacity, answer every request within 6 s, and keep
one flooding account from delaying the others. Three things work against it:

- The CPU is the bottleneck, and the queue for it is Go's scheduler, which has neither priorities nor a bound.
- A request that waits occupies an HTTP/1.1 connection. An open-loop arrival then finds no idle connection and opens one,
  and its handshake comes before any request can be refused. Waiting therefore creates work.
- With 4 refusals per order, a refusal may cost only 3.6% of an order.

All figures are single runs on a busy 32-core machine. The time of a P-256 verification varied between 65 and 95 µs from
run to run, and capacity with it.

[Charging every client](#charging-every-client) describes the present design. The sections before it describe its predecessor.

## First gates

The gate admits a budget of new orders per 10 ms tick, in turn per account, and lowers the budget when a byte takes
more than 50 ms through a pipe and the scheduler. The first version started at 32 per CPU, cut the budget by 15% per late
tick, and let a request wait 2 s for its refusal. On an 8-core machine shared with the generator it delivered 996 of 2,000
offered orders/s, with a p50 above 10 s. The second cut in proportion to the delay, and shortened the wait to 200 ms once
the queue had not been empty for 2 s.

Handshakes came next. One frontend and one shard on 2 cores carried 600 orders/s, and were offered 3,000/s for 20 s:

| Option | Cores obtained | Certificates/s | Connections per certificate |
|---|---|---|---|
| No limit on handshakes | 0.97 | 10 | 70 |
| A second gate in `GetConfigForClient`, which fails the handshake after 2 s | 1.01 | 144 | 17 |
| The same, at a higher priority and with at most 10,000 orders in flight | 1.45 | 247 | 7.2 |
| A second gate in front of `Accept`, otherwise as the previous row | 1.93 | 451 | 0.96 |

The last row had two faults. Two independent controllers divide the CPU arbitrarily, and the kernel's backlog hides how
many connections wait. When that cluster carried about 1,000/s, an offer of 2,500/s gave 772/s, 1.17 connections per
certificate, failed dials and orders of 16 s. A `mirror-outage` run on a starved machine left 243,917 requests unanswered.

## One gate

Connections are now accepted at once, and their handshakes wait in a second fair queue of the same gate, with twice the
budget of orders. The order queue is bounded by length, to under a second of work, and waiting handshakes count against
that length. An arrival beyond it is refused at once, which frees its connection for the client's next order. The same
cluster, pooled HTTP/1.1:

| Variant | Offered/s | Certificates/s | Connections per certificate | Longest request |
|---|---|---|---|---|
| A handshake is closed after 4 s, and may be evicted as idle; step from idle, 3 generator cores | 5,000 | 423 | 6.04 | 7.6 s |
| It waits up to 10 s and is not evicted; 6 s ramp | 5,000 | 869 | 0.15 | 2.2 s |
| The same; step after the capacity measurement, 8 generator cores, 60 s | 7,271 | 982 | 0.17 | 3.5 s |
| The same; step with new processes, 8 generator cores | 7,040 | 535 | 2.83 | 8,416 unanswered |

The first row repeated an earlier mistake: a client whose handshake is closed reconnects at once. That generator was also
saturated by its own handshakes, so the row does not isolate the cause.

In the last row a trace of every tick showed the generator stalling for 0.6 s and then opening 6,500 connections in
0.8 s. The queue never drained: served in order, each handshake started just as its client timed out and reconnected. A
bucket whose oldest waiter is older than 2 s now serves its newest first. The queue then drains, but slowly: the same step
gave 200 to 800 certificates/s for 35 s and about 900/s afterwards. Each waiting client still needs its handshake.

## HTTP/2

At 5 times capacity the orders in flight swung between 2,000 and 15,000 while the servers had idle CPU time. The first guess
was a lock convoy in the generator's `http.Transport`, and spreading it over several pools was begun and dropped: a goroutine
dump showed 5,006 requests already sent, and 877 responses with a header but no body. The server paused responses while
256 KiB were unsent, and a busy process runs the writer only once or twice per scheduling round. The CPU delay looked normal,
so the gate kept admitting. Without that pause, goodput went from 84.3% to 85.5%, the longest request from 7.5 s to 3.9 s, and
the arrivals beyond the generator's 15,000 from 17,499 to 1,369. The swings remain, and the servers use only 1.76 of 2
cores; the generator, which also hosts the proxies, may be the cause.

## Orders with many names

The budget counted orders, and its minimum is 4 per tick. With 10 names per order and a whole cluster on one CPU, that
minimum exceeded the capacity, so nearly every admitted order timed out. An order is now charged one token per name, from
later ticks if need be. 500 orders/s for 55 s with a 15 s timeout, one run each, side by side:

| Budget counts | Issued | Refused | Timed out | Unanswered requests | Longest gap |
|---|---|---|---|---|---|
| Orders | 613 | 10,968 | 11,783 | 7,573 | 30 s |
| **Names** | 2,280 | 24,528 | 520 | 37 | 2 s |

The charge follows the signature check, so a step from idle still admits too much. At 2,000 orders/s for about 35 s it gave
no gain: 527 to 1,170 certificates in three runs, against 993 and 1,004. The initial and minimum budgets also follow the CPU
count at the start. Frontends that started on 32 CPUs and were then confined to one issued only 1,457 certificates in 82 s.

## The cost of refusing

With pooled HTTP/1.1 the same cluster delivered 67% of its capacity with 8 generator cores, and 58% with 3. The servers
were busy throughout (1.91 to 1.98 of 2 cores), so the loss is the cost of refusing, and no controller can recover it.
An order cost 1,260 µs in all, which allows about 45 µs per refusal. In a profile, reading a request and writing its response
took 41 µs, 16 of them in system calls and 6 in TLS; with scheduling, garbage collection and the remaining handshakes a refusal
comes to about 70 µs. Encoding the problem document once saves about 1.5 µs, which is below the noise.

Not tried: finding `kid` without parsing the whole JWS (2.6% of the cores for all requests), keeping fasthttp's buffers on each
connection, and batching system calls with io_uring.

`flood` delivered 57% for the same reason. The other accounts got 90.8% of their orders within 10 s. Of their 4,338 refusals,
97% came in the last 17 s, during which a build ran on the same cores.
A second run with 8 generator cores gave 67% and 97.1%: the other accounts offer half of the capacity, which is three quarters
of what is left, and no order that was admitted took over 6.2 s. Why 905 of theirs were still refused was not established.

## Budgets that assumed idle CPUs

The test of incident 5 confines a started cluster to one CPU. On a 32-core machine nothing was certified for 90 s. Three
things still assumed 32 CPUs: the initial budget admitted 1,024 orders before any delay was known, the minimum of 16
handshakes per CPU and tick applied however late the tick was, and the thread governor lifted its limit to a value from
before the change of affinity. The initial budget is now 32, the handshake minimum needs a punctual tick, and the governor
asks the runtime for its maximum. Together they pass the test in 3 of 3 runs; they were not measured separately.

That change neither cured nor worsened the *flood* scenario. On idle 8-core machines, with the servers on 2 cores:

| Gate | Capacity delivered | Other accounts' orders within 10 s |
|---|---|---|
| Before | 57, 72, 90% | 92.7, 97.2, 97.7% |
| After | 64, 71, 112% | 93.8, 95.9, 97.7% |
| The handshake minimum up to a delay of 50 ms | 0.1, 45% | 0.2, 82.4% |
| 6 handshakes per request | 93, 58% | 97.3, 83.1% |

The capacity is measured in each run, and 112% shows how noisy that is. One more run of "After", with 4 generator cores
instead of 6, delivered nothing: the generator ran out of ports and spent its CPU in `connect`, while the frontend was idle.

## The collapse after a stall

After 10 s without a sequencer at 80% load, retrying clients kept a cluster at half its capacity for good
([storm.md](storm.md)). It reproduces on one machine: a frontend and a shard on 2 cores, 8,000 file descriptors (5,500
connections), 1,100 orders/s. All runs below are single, mostly side by side, and the speed of a core varied by 30% with its
neighbours' load, so only large differences count. Five causes were found, two of them in the load generator.

| Cause | Evidence | Change |
|---|---|---|
| Handshakes had two thirds of the tokens whenever any waited. Orders then completed more slowly than they arrived, so every arrival dialed. | 617/s and 79,734 connections; with a ninth, 979/s and 38,361 | One CPU budget for both, divided by client |
| The budget rose by 5% per tick and fell by up to half, while an order's work comes half a second later. | A trace at 5 times the capacity: between 4 and 335 per tick, and delays up to 280 ms; afterwards 30 to 90 | It follows the mean delay, with a time constant of 1 s |
| A client that was told to retry after 2 to 5 s was evicted after 2, and clients that had left the backlog still got a handshake. | Not measured by itself | The idle time starts after `Retry-After`; `POLLRDHUP` before a handshake |
| The generator put subscribers whose dial had failed on top of its idle stack, so each timeout caused another dial. | The old gate at 7,000/s: 543/s, and with this change 1,707/s on faster cores | It drops them |
| The generator's answered handshakes queued behind all new ones, and Linux scanned 14,000 even ports for each dial. | A step to 5 times the capacity left 12,000 orders in flight for 10 s; now 2,000 after 3 s | Answered ones go first; `IP_LOCAL_PORT_RANGE` |

With the first generator change alone the old gate still delivered 186/s of a capacity of 1,880 after a stall.

A tick lasts 10 ms plus the wait for the CPU, so a constant budget per tick is already a proportional controller without lag.
I had not seen that, and had added a fast integrator on top of it. It now only corrects the mean.

No fixed share for handshakes suits all cases:

| Case | Needs |
|---|---|
| A step of pooled clients | More handshakes than orders, for about a second, because only a connection that carries refusals stops further dials. With 1 handshake per 2 requests the dials timed out and repeated for 30 s, though that was before the last change to the generator. |
| A backlog of retrying clients | Few, so that orders finish faster than they arrive: about 900/s with an eighth, 800/s with a half. |
| One pooled flood against clients with new connections | Half. |
| Only new connections | Whatever the requests leave, so that no handshake ends in a refusal. |

So handshakes get three turns in four for a burst of 2,048 per CPU, and then as many turns per waiting address as requests
get per waiting account, between a ninth and a half of all.

Tried and dropped: a separate bound on the connections that wait for a handshake. It moves them to the kernel's backlog, where
they are served oldest first, mostly after their clients have left. Not built: delaying refusals, which makes an open-loop client
open more connections; and a longer `Retry-After` under load, which would also punish clients that did not cause it.

Afterwards, with capacities of 1,040 to 1,700/s measured just before each run:

| Load | Result |
|---|---|
| A 10 s stall at 80%, 13,750 connections | The full capacity from the end of the stall on; no request unanswered |
| The same with 5,500 connections for about 12,000 clients | 80% of the capacity; clients without a connection time out |
| A step from idle to 70% | No refusal and a p99 of 1.0 s; the old gate refused 2% |
| 4 times the capacity, a new connection per order | 97%; the excess times out before its handshake |
| 5 times, HTTP/2 | 105% |
| 5 times, HTTP/1.1 | 76 to 100% |
| A flood, HTTP/1.1 | 72 to 87%; 97.3 to 99.9% of the other accounts' orders within 10 s |

With the frontend's own HTTP/1.1 loop a refusal costs about 38 µs: 14 for `write`, which on loopback includes the receiver's
kernel work, 7 for `read`, 4 for TLS, 6 for parsing and 4 for scheduling. Four of them are a sixth of the 950 µs that one more
order costs, so about 83% is the limit over HTTP/1.1 on loopback, and every gain in the cost of an order lowers it.

## A step from idle on a large machine

On 32 cores, a step to 10,000/s (two thirds of the capacity) lost 10,000 to 29,000 orders in its first 4 s, with a third of the
machine idle. A trace showed most ticks on time and the tokens used up, while pauses of 100 to 280 ms kept the mean delay above the
target. The gate also hid its queue from the [thread governor](parallelism.md), which needed 4 s to go from 2 threads to 32.

| Change | Orders missed of 70,000 |
|---|---|
| None | 11,240; 9,961 |
| A punctual tick that used its tokens adds 5%, whatever the mean | 22,048; 18,484 |
| Also, the governor counts the wait at the gate | 8,006; 0 |

Other jobs ran during the first two rows. At 8,000/s the gate from before the collapse was fixed missed 24,909 of 56,000, and the
last row none. What remains is the first use of about 4 GB of memory in a virtual machine, and 7,000 handshakes in one second.

## Charging every client

That gate knew only new orders and handshakes. Everything else went ahead of them without a bound, and its fairness key was the
unverified `kid`. Four HTTP/2 connections that reset streams left 1 to 4% of ordinary orders within 10 s. Hanging sites filled the one
pool of jobs, which the gate took for congestion and answered by refusing everybody.

The replacement has one identity (a network, then an account), one unit (estimated CPU time), and one tree that `Queue` and `Pool`
share. [docs/design/admission.md](../docs/design/admission.md) has the rules. These were the choices:

| Question | Rejected | Chosen |
|---|---|---|
| Identity | The account alone: 80 accounts would be 80 shares. | Accounts divide their network's share. An unverified `kid` can then harm only its own network, so a refusal still precedes the signature check. |
| Credit on any frontend | A MAC in the order ID: it needs a shared key, and leaves 32 random bits, about one collision an hour at 50,000/s. A counter per account: a forged `kid` spends it. | A table per frontend, keyed by the order's secret ID. An unknown ID borrows from its network's small allowance, which is returned once the order proves to be the signer's. |
| Work before admission | Refusing at once: a closed loop then gets all the CPU. Delaying all refusals: an open loop opens connections. | The connection pays for it, and an admitted request prepays a few refusals. |
| A job without a slot | Waiting: a goroutine and a timer for each of 48,000 hanging names. Preempting the oldest: under sustained pressure no hanging site would get its verdict. | It is stored as started, and a poll runs it. |
| Shares of what cannot be taken back | A fixed fraction, which limits a load test or protects nobody. | A client may hold a multiple of what is still free. |

Tests: `TestGreedyClientsGetOnlyWhatIsLeft`, `TestCreditOfAnOrderIsBoundedAndNeedsNoSharedState`, `TestHangingSitesDelayOnlyTheirOwnOrders`.

### What the first version got wrong

`greedy-all` runs 21 to 24 clients at once, beside ordinary orders at 60% of the capacity of 2 cores. The figures are single runs,
as the share of ordinary orders within 10 s. "Shared" is a 32-core machine with a load of 40 to 100, and "quiet" an 8-core virtual
machine whose capacity varied between 1,200 and 2,600/s. Only large differences count, and the load generator changed meanwhile.

| Version | Evidence for the change, from a trace of the ticks | Shared | Quiet |
|---|---|---|---|
| First | | 40, 85% | |
| Only a network's own handshakes shorten its request queue; networks share one allowance of unpaid input | The queue was at its minimum of 128, full of ordinary orders. 17 networks were each forgiven 50 ms every 2 s. | 60, 82, 84% | |
| A connection whose payment times out is closed | 5,000 pollers that went on after each timeout still made 6,000 requests per second. `greedy-polls`: 95% before and after on the shared machine. | 84% | 66%; polls 98% |
| Networks that complete orders count 8 times | A fifth of the ordinary orders came over HTTP/2 from one address, which got the share of one poller. | | 82%; polls 100% |
| Handshakes yield to a long queue of requests | Each arrival behind a backlog dialed, and at one handshake per order the capacity was below the load. | 99.1% | 89% |
| Newest first only if small clients wait long | A greedy client's old handshakes made the order LIFO for all. | | 90% |
| A queue's turn follows its present weight; a delay counts up to 120 ms | After one order of 100 names no request was admitted for a second. | 99.5% | |
| A network without waiting work has its full share | New subscribers' handshakes got 3% of the turns. | 96% | 79%, at twice the capacity |

I had merged the shards' congestion into the CPU budget. By reading, a congested shard would then have delayed the steps of admitted
orders and closed connections, so it has a budget of its own again, for requests only.

Pausing input is wrong for a pooled client that is alone. In `flood` a stall lowered the budget, 680 connections paused, the generator
dialed more, and 54% of the capacity was delivered. An issuing network's input and steps now wait only while another network does.

Tried and dropped: charging a queue the smaller of its last and its next item's cost, so that a small payment does not wait behind
a large one. In virtual time a client with large requests then delayed ordinary handshakes by 2 s.

### What remains

`unread-responses` and `unknown-accounts` first gave 69 and 95%, with two clusters on the quiet machine and each generator on the same
2 cores as its greedy client. With cores of their own they gave 100%. I did not establish that the sharing was the cause.

| Scenario | Before: capacity/s, delivered | After |
|---|---|---|
| `flood`, quiet | 1,354, 85%; others' orders 97.2% | 1,951, 76%; 99.5% |
| `flood`, shared | 1,133, 69%; 92.7%. 1,309, 83%; 96.8% | 1,441, 96%; 100%. Before the last changes 54 and 76%, with 79 and 84% of the others' orders |
| `overload`, shared | 1,225, 79%. 1,318, 75% | 1,198, 67%, before handshakes had a burst. 1,076, 90% |
| `overload`, quiet | | 2,272, 82% |
| `overload --clients http2`, quiet | 1,702, 78% | 3,383, 57%, with both cores busy. Orders had become cheaper meanwhile, so twice as many were refused. |
| `overload --clients http2`, shared | 1,707, 89%. 998, 38% | 1,743, 58%. 1,204, 44%. The servers obtained only 1.3 to 1.5 cores in all but the 89% run |

All clients at once remain a miss. Their first seconds cost more than is charged, the ordinary orders form a backlog, and its
dials use up the remaining slack. In one such run an ordinary HTTP/2 connection was closed for unpaid input.

In one profile at 1,500 orders/s, admission, the connections' accounting and the framing check took 2.3% of the frontend, or 1.2% of
all servers, without subtracting the old gate.

- Accepting and closing a connection is not charged. Beside all clients that took 10 to 15% of the frontend.
- A network pays the same for a finalization whose CSR is expensive to check.
- Remote perspectives bound their checks for all frontends together, without shares.
- The mechanism has about as many constants as its predecessor. Most are costs and bounds; two budgets are controlled.
