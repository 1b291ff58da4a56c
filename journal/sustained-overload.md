# Overload that outlasts its cause

The figures on shares between clients come from an unreleased build that also had speed changes, the storm mix and the `greedy-` scenarios.
They were not measured again.

At 80% of a measured capacity and without a fault, half of the runs of 10 minutes stayed overloaded for minutes. The question was whether
that is the machine or a state that sustains itself. It is both.

The servers have 2 cores. "Small" is an 8-core virtual machine with IFMA. "Large" has 32 cores without it, and ran six clusters at once. A script
recorded deliveries, each role's CPU time, the gate's metrics and, on the servers' cores, the CPU time of a modular exponentiation (the *unit*).

## The machine

The unit moves between about 510 and 760 µs within seconds, with no steal time. One closed loop delivered 2,927, 2,855, 1,952 and 1,787/s in
intervals of 4 s, at units of 612, 510, 634 and 716. A capacity of 2,503/s was measured in a fast phase. At the usual 700 the same cluster then
delivered 2,000/s with no idle CPU, so its "80%" was 100%, and 76% of its orders were on time. Measure for the default 200 s, not for 30.

The unit does not explain everything. With a capacity of 2,002/s and a steady unit, `slow-mirror` had 12% idle time, and about once a minute lost
2 s of work, at a *lower* unit. I did not find the cause. The unit does not see contention for memory, and the generator, which also carries
every link between nodes, was busier in those intervals. Zeroing new huge pages took 4 to 6% of the servers' cores in two other episodes.

## What amplifies a deficit

| Feedback | Evidence | Change |
|---|---|---|
| A pooled HTTP/1.1 client opens a connection for each order that waits. With an order's cost `c`, a handshake's `h`, the CPU `C` and the load `λ`, it gets `(C - λh) / (c - h)`. `h` is now 0.6 to 0.75 `c`. | With half of the CPU, a cluster delivered 10 to 20% of its capacity. | Handshakes yield to their network's retries. |
| At the connection limit a frontend closed new connections, and each client opened the next at once. | After a pause, 1,100/s of 1,500 offered, and the backlog grew. | [The kernel drops them](connection-shares.md#dropping-connection-attempts). |
| The generator ran out of ephemeral ports; the small machines have 16,281. | 76% of its six cores in `__inet_hash_connect`, idle servers, and no order on time for the rest of the run. | One such dial per 10 ms. |
| 15,000 orders in progress cost 3,200 refusals/s, and every cache is cold. | 1,000 µs of the frontends per certificate instead of 550. | None. |

The last row remains. Two frontends that deliver 2,000/s without a backlog delivered 720 to 1,570/s with a full one, at 100% load, for
minutes. Three episodes that a competing process provoked at about 80% on a small machine ended 20 to 55 s after the CPU returned.

With all changes, and 80% of a capacity of 2,217/s, the state still sustained itself. After a minute without idle time the backlog filled, and for two
minutes the cluster delivered 730 to 1,550/s at units that had carried 1,750/s before. It recovered in a fast phase of the machine. Handshakes
stayed at their bound of 400/s, with 3,000 waiting, against 200/s in the earlier run without that bound. With two frontends the bound may therefore cost
connections, since a subscriber whose request times out moves to the other; it was compared only with one.

## Handshakes behind retries

Only a completed order frees the connection of a client that retries. While 16 retries of a network wait, it now gets one handshake per three
orders instead of one to three per order. On the large machine a competing process took 30% of the cores for 25 s, at 80% load:

| Version | Certificates/s in three intervals of 6 s of the shortage, per run | Orders of the run within 10 s |
|---|---|---|
| Before this page and [the second part of backlog.md](backlog.md#the-largest-client-bore-the-backlog) | 388, 1,141, 753; 364, 705, 696; 909, 498, 1,201; 572, 751, 843; 1,139, 637, 928; 825, 664, 785 | 71, 76, 84, 80, 83, 82% |
| With the latter | 777, 701, 857; 683, 639, 1,210 | 80, 76% |
| Also yielding | 986, 925, 797; 1,024, 907, 935 | 78, 81% |

Yielding gains about a fifth during the shortage, and nothing measurable in all. In a third pair the host was starved, and it gave 89 against 59%. The storm
mix, whose subscribers need handshakes, lost nothing. The kernel's filter was not in effect in these runs.

## Five times the capacity

In a profile of `overload` the frontend had 63% of the two cores. The part that every request has (socket calls, TLS, parsing, the gate,
scheduling) was about 41 points, or 43 µs a request. Of these, 13 µs are the `send`, which on loopback runs the receiver's TCP too. The rest is
flat. Shards and log took 60% of a core, against 72% at twice the rate, so they are nearly a fixed cost; the earlier bound had
counted the shards as proportional. With the frontend's 455 µs per order, `(c - 5r) / (c - r)` is then 58%. That run delivered about 49% of a capacity
from a fast phase. At 610 µs, in another run, the bound is 68% and 58% were delivered.

| Machine | HTTP/1.1 | HTTP/2 |
|---|---|---|
| Small | 58, about 49% | 84% |
| Large | 78, 70, 72% | 87, 95, 85% |

Each gain in the cost of an order lowers the share. 85% over HTTP/1.1 needs a refusal of 16 µs, little more than its `send`.

`flood` delivered 76 and 61%, with 92 and 87% of the other accounts' orders on time. In both runs the orders in progress jumped once to 17,000, beyond the
connection limit, just after 2 s in which the gate had admitted about 1.7 times the usual. I suspected the budget, which is per tick: a tick under overload
lasts 50 ms, and 10 ms once a stalled shard leaves the CPU idle, so the same budget then admits five times as much. Variants took turns on one small machine
at a fixed 12,000 orders/s, for 40 s each. Deliveries are scaled to a unit of 700 µs.

| Variant | Certificates/s | Peak descriptors, thousands |
|---|---|---|
| No change | 2,132, 1,843, 2,081, 2,182 | 6.0, 6.4, 7.6, 11.9 |
| After overload, a short tick admits at most 1.5 times the recent rate, and the budget grows slowly | 2,155, 2,006, 2,191 | 5.7, 6.6, 6.7 |
| The same with 2 times, and faster growth | 1,737, 1,900 | 8.4, 7.3 |
| A target delay of 15 ms instead of 40 | 1,750; with the first bound 1,436, 1,643 | 8.8; 7.6, 7.1 |
| A target delay of 80 ms | 1,566 | 12.6 |
| Queues of a quarter of the length | 2,012, 1,740, 2,351 | 5.0, 8.6, 7.2 |

None is kept. No run reached the connection limit, so the suspicion is neither confirmed nor refuted. The first bound may save connections, but
it slows the recovery from a stall: `simulateBacklog` falls from 99 to 90% on time.

## The order of waiting handshakes

Two clusters ran side by side on a small machine, with 2 cores for the servers and 2 for the generator each, and swapped cores after each run. Pooled HTTP/1.1 clients
that retry offered 1,300 orders/s, and a competing process took 70% of the servers' cores for 6 s. The hosts were busy, so only the figures of one pair compare.

Even runs that recovered within seconds had orders of 15 s. Once a handshake had waited for 2 s the queue served its newest first, so the oldest probably waited until their
clients timed out after 8 s and connected again. Orders within 10 s, without and with each variant:

| Variant | Pairs |
|---|---|
| Always in order | 98.9 and 99.98, 96.1 and 99.98, 97.9 and 99.3, 60.1 and 69.9, 63.2 and 70.9% |
| In order until one has waited for 5 s | 98.1 and 93.6, 71.1 and 49.5, 70.1 and 64.6, 61.4 and 68.4, 43.1 and 34.4, 27.2 and 32.1% |
| A handshake is closed after 4 s instead of 10 | 44.0 and 27.9, 87.7 and 97.4, 33.9 and 30.9% |

None is kept. Serving always in order won all five pairs, but the limit of 5 s, which should act alike on a short backlog, lost four of six on slower hosts.
So the gain may be noise. A lasting overload was the reason for newest-first ([admission-control.md](admission-control.md#one-gate)), and there the result is mixed:

| Lasting overload | Without and with "always in order" | The same for 5 s |
|---|---|---|
| A connection per order, 1,800/s, within 10 s | 5.3 and 7.2, 13.4 and 12.8% | 24.8 and 20.1, 17.3 and 35.8% |
| Pooled with retries, 2,200/s, within 10 s | 36.6 and 37.5% | not run |
| `overload` without a ramp, one run after the other | 1,235 and 836/s | not run |

It is the best remaining lead, and needs more pairs on quiet hosts, and `greedy-handshakes` from many addresses.

Three more variants showed no consistent gain after the shortage. The figures are the mean orders in progress, in thousands:

| Variant | Pairs |
|---|---|
| A repeated refusal has a `Retry-After` of 5 to 12 s instead of 2 to 5 | 2.6 and 2.6, 4.2 and 3.7, 6.9 and 3.2, 2.8 and 2.4, 1.6 and 1.6 |
| Queues of three times the length | 4.3 and 2.6, 7.7 and 9.5, 2.8 and 3.0, 1.8 and 1.9 |
| Handshakes never yield, and always get three turns in four | 11.3 and 12.4, 2.5 and 3.0, 2.8 and 6.3 |

The longer `Retry-After` may help a little, but makes each such order late. It cannot bound the refusals: with a full backlog about four in five are first attempts.
Unpaired runs at 1,800/s, one of them with `GOGC=300`, followed the unit and showed nothing else; in a profile during a backlog, collection took 4% of a frontend and handshakes 9%.

Two other guesses were wrong. In the three overloaded runs whose trace I read, `mtca_node_cpu_scarce` was 1 by the time that the backlog formed and stayed so: no oscillation between the two
states sustains it. And a refused client's connection is not closed as idle, except at the connection limit: the timeout is 2 minutes. A full backlog still sustains itself.
