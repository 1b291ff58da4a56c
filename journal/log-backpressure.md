# Back pressure from a slow log

## Problem

A shard accepted new orders until its backlog was 75 s old, which is right for [an outage](work-during-an-outage.md). If the log advances but is the bottleneck, every order then waits longer than its client, and nothing is delivered.
The [shards' windows](shard-window.md) do not see this, because storing an order needs no log.

## Design

Each shard's leader compares its backlog with the rate of its certifications. Once the backlog needs over 6 s and has not shrunk for 5 s, it admits new orders at that rate, times 6 s over the time that the backlog needs.
The rejections shrink the frontends' windows, which divide the rest between the clients. Only certifications are samples, so an outage never starts it.

| Attempt | What happened |
|---|---|
| Add the backlog's delay to the windows' latency | Not built. 600 windows of the least size still admit 48,000/s. |
| Credit for each certified entry, and a target of 3 s or three rounds | It passed a model with rounds of a fixed length. On real processes each round took the whole backlog and was longer than the last (4, 3, 11, over 25 s), so the target grew with them and nothing was delivered. |
| The same, on separate machines | A new sequencer leader certified a quarter of the rate for 3 s. That rejected 8,169 orders, although none was late. |
| A rate instead of credit, and a target of 3 s | No order timed out, but short rounds are less efficient: 226, 179, 163/s against 280, 340, 249/s without it, where 6 to 15% timed out (links of 400 kbit/s, 400 orders/s). |
| 6 s, after 1.5 s of growth | It reacts sooner than the chosen rule, but in the model it still rejects orders during a leader's slow start. |

## Result

Pooled orders with a timeout of 15 s, while each mirror receives 300 kbit/s from second 2 to 50. Certificates delivered each second in seconds 21 to 50, on 2 busy cores:

| Offered | Without | 6 s, after 1.5 s of growth | **Chosen** |
|---|---|---|---|
| 450/s | 4, 38, 0 | 86, 56, 57 | **21, 3, 76** |
| 250/s | Not run | Not run | 98, 198, 142 |

The first two columns ran in pairs, and the third later. The log's capacity was not measured separately; it is probably about 200/s. 6 s after the limit ended, five of the six runs with the chosen rule missed no order, and one missed 20.

**A sudden overload still delivers far less than 85% in its first minute.** The rule needs two slow rounds, which by then last 10 s or more and have admitted as much again. Before a round ends, a shard cannot tell it from an outage.
A sequencer that bounded its rounds by time would give the samples sooner. In the model the rate settles at over 95% of the capacity.
The sequencer [now reports its outages](fixes/overload/throttle-mistook-stalls-for-load.md), so the throttle can start within a round.

Tests: `TestSlowSequencerLimitsNewOrders`, `TestOverloadedLogKeepsItsRateAndAShortBacklog`, `TestOutageThrottlesNoOrder`, `TestSlowStartOfASequencerLeaderThrottlesNoOrder`.
