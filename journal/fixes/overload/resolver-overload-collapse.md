# Overloaded resolvers collapsed the CA

**Found by** the first attempt at [the full storm](../../storm-table-3.md). The links of its four resolvers filled at about 40,000 orders/s. Within 30 s the CA delivered 8,000/s, none on time, and still accepted nine of ten new orders.

**Cause.** Nothing limited new orders by the resolvers. The slots of the checks look like such a limit, but a check that finds no slow slot ends after 2 s, so the others never fill. Meanwhile the delay raised the load:
after 0.3 s the stream gave way to one datagram for each query, and after 0.5 s each query was repeated, at one more resolver each time.

**Fix.** A limit on the lookups in progress, which only [new orders](../../../docs/design/admission.md#overloaded-resolvers) obey. It aims at a wait of 150 ms, below both thresholds, so the extra load never starts.

Real processes, with a proxy that passes 1,500 queries a second in order and queues 3 s of them. The storm mix was offered at 500 orders/s, and measured from second 30 to 60. One run each, side by side:

| | Delivered | Within 10 s | Timeouts | Rejected |
|---|---|---|---|---|
| 5ebf54c0 | 17.8/s | 26 | 14,004 | 0 |
| With the limit | 252/s | 7,529 | 0 | 7,097 |

| Option | Result |
|---|---|
| The latency of real lookups as the signal | Not built: one account's silent domains would reject everybody's orders. |
| A [window](../../shard-window.md) around a query of each new order | Not built: its target of 400 ms lies above the stream's threshold. |
| Only the count of lookups in progress | In the model at 5 times the capacity, 48 to 60% were delivered. Once the check of DNSSEC had timed out, lookups failed at once, the count fell, and a second wave came in. |
| Also at most half the limit in each 250 ms | 82 to 87% at twice the capacity. That bound then did the limiting, and oscillated. |
| The whole limit, growing 3 times a second | 105% of the estimated capacity at twice that, and 77% at 5 times. A probe is up to 500 ms old, so it overshot. |
| **Growing twice a second** | 105 to 111%, and 82 to 102%, in 8 runs |
| At most 3 resolvers for one lookup | Undone: `TestFailover` has one working resolver among four. |

**Cost.** The limit needs 2 to 4 s to start, and the orders of that time are late. After a step to 5 times the capacity, their retries fill the resolver for about 25 s. The rejections are not divided fairly between clients.
A resolver that answers `localhost` quickly but no recursion at all counts as cut off, and starts no limit.

**Tests.** `TestOverloadedResolverServesAdmittedOrders`, `TestOnlyAnOverloadOfTheResolverRejectsOrders`, `TestOverloadedResolversRejectOnlyNewOrders`.
