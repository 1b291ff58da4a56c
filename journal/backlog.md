# Draining a backlog, and the price of refusing

The figures on shares between clients come from an unreleased build that also had speed changes, the storm mix and the `greedy-` scenarios.
They were not measured again.

All runs are on 8-core virtual machines with IFMA, with the servers on 2 cores. The speed of those cores is not constant: one cluster's
capacity was 1,861, 2,546 and 2,758/s in three measurements of 12 s in a row. Only paired runs and the simulation say much.

## What a pause leaves behind

I expected 10 s of refused clients. There are almost none: during `sequencer-pause` orders are admitted, validated and finalized, and
then wait. Certifying and delivering them takes the CPUs for about 3 s. The clients that are refused are those that arrive
*after* the pause, and they are the ones that must be on time. One refusal costs up to 7 s, so a second one makes an order late.

## Who goes first

A retry is recognized by the hash of its client, path and payload. A mark in the nonce was rejected, because a pooled client uses
the nonce of a refusal for another order. `simulateBacklog` runs the gate in virtual time at 80% load, with a stall of 4 s,
and gives the orders of the next 10 s that are admitted within 8 s.

| Order of service | One network | Many | Both | Cluster, storm mix without renewals, first 10 s |
|---|---|---|---|---|
| No distinction | 89.7% | 92.2% | 91.9% | 77.2, 97.2, 97.4, 98.5, 89.7% |
| New first | 80.0% | 80.0% | 80.5% | 73.7, 74.2% |
| New first, but only ahead of orders older than 6 s | 86.4% | 86.5% | 87.2% | not run |
| Retries at a quarter of the cost in the same queue | 90.3% | 93.2% | 94.5% | 84.1, 99.4, 97.1% |
| Retries first, in their own queue | 99.7% | 99.8% | 99.8% | 91.5, 96.6, 99.5, 78.0% |
| The same with bounds | 97.1% | 99.9% | 99.7% | see below |

New-first makes every order that was refused once late, and the deficit is far above 1%. Retries-first beat it in all three pairs
that ran side by side (one of them with pooled clients: 99.7 against 93.4%).

Without bounds, a flood that retries starves all first attempts, and some clients never retry. So a client that holds over a third of
the waiting retries gets no further one ahead, and a network that obtains no certificates pays from its allowance. With a half,
two flooding networks still starved the others; a quarter cost the one network 1.3 points more. Dominance among the *first attempts*
is the wrong test: the fair queue evicts exactly that client's. Three issuing networks that all flood can still cost others one refusal.

The first bounded version gave retries 16 times the turns of every other queue, which includes the steps of admitted orders, and did not
promote renewal information. It lost both of its pairs: 97.6 against 98.5%, and 84.7 against 89.7%.

The final version ran side by side with no distinction, on alternating cores, with the storm mix less its hanging sites at a fixed
720 or 760/s (the last three pairs), and 30 s of load after the pause. The fraction of the capacity was not measured. Orders of the first 10 s on time:

| No distinction | 99.0 | 98.5 | 97.5 | 93.5 | 80.2 | 59.0 | 48.4 | 22.3 |
|---|---|---|---|---|---|---|---|---|
| Retries first | 98.2 | 97.7 | 98.0 | 88.6 | 96.1 | 76.4 | 62.9 | 36.8 |

It gains 14 to 17 points when the deficit is large, and nothing when it is small. **No run of it reached 99%.** Where the backlog
drained under load, that took 16 to 23 s; in the other runs it outlasted the 30 s. The one run at 80% of a measured storm capacity, without this
change, still had 5,000 orders in progress after 48 s.

Pooled HTTP/1.1 clients at 1,150/s need 13,000 connections during the pause. In the runs in which they reached the frontend's limit of
13,750, deliveries nearly stopped for several seconds and 26 to 43% were on time, whatever the order of service. This is not solved.

## 85% at five times the capacity

`overload --clients http2` once gave 57%. That run had measured a capacity of 3,383/s, and then delivered 1,921/s. Three more runs
delivered 97, 104 and 83% of the capacity measured before them (2,221, 1,446 and 2,102/s), so most of that loss was probably the machine's
speed. HTTP/1.1 gave 75% and `flood` 82%.

From profiles, a refusal costs about 27 µs over HTTP/2 and 37 µs over HTTP/1.1, of which 13 are the system call that sends it. It takes no
handshake: there were 0.01 to 0.03 connections per certificate. Sequencers, readers and mirrors take 0.38 cores at any of these rates.
With an order's remaining cost `c` and a refusal's `r`, the share delivered is at most `(c - 5r) / (c - r)`.

| Clients | Mean of four capacities | `c` | Bound | Delivered, of that mean |
|---|---|---|---|---|
| HTTP/2 | 2,284/s | 710 µs | 84% | 77% |
| HTTP/1.1 | 1,915/s | 850 µs | 82% | 71% |

85% needs a refusal under 26 and 31 µs, and the bound falls whenever orders become cheaper. The further 7 and 11 points are not explained.
Not built: caching HPACK's indexes (about 2 µs) and finding `kid` without parsing the JWS (about 3 µs).

## Greedy clients again

`greedy-all` gave 100% within 10 s at a measured capacity of 1,274/s, and 99.3% at 2,191/s with the first bounded version. In the second run
772 requests were unanswered after 8 s, and accepting connections, which is still not charged, took 9% of the frontend.
`greedy-partial-bundles` with `--log-cpus` had none of 1,191 tiles late; the longest took 0.45 s.

## After the change

Two of three runs of 10 minutes at 80% without a fault stayed overloaded for minutes, and one run of `overload` delivered 23%. To tell a regression
from the machines, three builds then took turns on 8-core machines, one run per figure, with the capacity in parentheses:

| Build | `overload`, share delivered | A minute at 100% with retries, within 10 s |
|---|---|---|
| 58bd425 | 97% (838), 75% (2,226) | 81% (1,103), 98% (948) |
| Before retries went first | 65% (2,448), 71% (2,378) | 73% (412), 70% (1,500) |
| After | 81% (1,575), 90% (2,005), 65% (2,548) | 100% (1,310), 94% (2,691) |

One machine's capacity went from 2,691 to 412/s between two runs, so this shows no regression and rules none out. The share falls as the measured
capacity rises, in every build. A result at 80% needs a machine that does not drift, or a load that follows its speed.

[sustained-overload.md](sustained-overload.md) continues this.

## The largest client bore the backlog

The gate's metrics showed three more causes in `sequencer-pause --storm-mix`, which had 90.8, 94.1 and 98.7% on time in its first intervals.

1. The shard refused new orders after 5 s of the pause. The CPUs were then 40% idle, and those orders returned with their whole cost. That build waited 15 s; this one still waits 5 s.
2. All requests with an unknown signer were one account of their network: renewal information, registrations and each subscriber's only order. That account was
   the largest, so it got every refusal, and its p99 stayed near 20 s for 30 s. They are now spread over 32 accounts.
3. A client lost its priority at a third of the *waiting* retries, which is one or two of a queue that drains in every tick. Of 500 to 900 refusals per second,
   20 to 50 went ahead. The bound is now a fifth of what is *admitted*.

`simulateBacklog` with a stall of 4 s, as the orders admitted within 5, 6 and 8 s:

| Version | One network | The same, 37% anonymous |
|---|---|---|
| Before | 70.6, 81.3, 97.2% | 68.6, 76.7, 91.7% |
| Only 32 anonymous accounts | 70.6, 81.4, 97.3% | 72.9, 84.0, 98.7% |
| Only the new bound | 71.2, 83.1, 99.7% | 67.9, 80.3, 98.8% |
| Both | 71.7, 83.5, 99.7% | 73.0, 84.2, 99.7% |
| Also, `Retry-After` counts from the arrival | 85.2, 99.2, 99.6% | 85.2, 99.5, 99.7% |
| Also, the first is 2 to 4 s instead of 2 to 5 | 99.3, 99.5, 99.8% | 99.1, 99.3, 99.7% |

The last two rows cause half as many refusals again, and lose at a stall of 6 s: 92% within 8 s instead of 98.7%. Letting retries wait 3 s in a
queue of twice the length gave 94 to 96%. Later refusals keep the long delay. A delay of 1 s for the second gained nothing.

On a machine of 32 cores without IFMA, six clusters at a time, at 80% of a capacity of 1,040 to 1,310/s (590 to 690 in the last pair):

| `sequencer-pause --storm-mix` | First 10 s on time | Backlog gone after |
|---|---|---|
| Before | 99.7, 99.5, 99.0, 95.1, 98.8, 99.2% | 14.5, 11.5, 22.5, 19.5, 17.5, 15.5 s |
| After | 99.9, 100, 100, 100, 100, 100% | 21.5, 5.5, 6.5, 5.5, 2.5, 4.5 s |

The changes were not measured separately on a cluster. On the 8-core machines three runs gave 99.9, 98.6 and 98.0%. Pooled HTTP/1.1 clients cannot pass at these
capacities: they need 20,000 connections or more during the pause, which is more than a frontend or the generator has descriptors for.

Behind a lasting backlog of retries nearly all renewal information was refused, because no client repeats that request. It now has its own queue: at about 1.3 times the
capacity, 650 refusals per second became none.
