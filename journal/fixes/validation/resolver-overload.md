# A resolver's fault blamed on the domain

Found by independent tests of overload and of the ACME state, and by a review of libraries (all model-labelled).

## How it showed
| Fault | Result | Cause |
|---|---|---|
| 2,000 CAA checks/s, name servers 300 ms away | 12% failed with type `dns`. | Debian's Unbound drops a client's queries beyond `wait-limit` (1,000), and a frontend is one client. It still answered for the root from its cache, which cleared it. |
| The resolver dies during lookups. | 10 of 10 correct orders became `invalid`. | One response at any time in a batch cleared the resolver for good. |
| One of two resolvers answers SERVFAIL or REFUSED, or its TCP connection stalls. | About half of the correct challenges failed or hung. | The first error code ended a lookup, and a TCP exchange suppressed retransmissions. |

## Fix
`deploy/unbound.conf` has `wait-limit: 0` and room for more queries. The settings were not measured one by one.

A lookup keeps one failure per resolver, and is retransmitted until all have failed or its timeout ends. `failLookup` alone decides
who is at fault. It blames the domain only for the failure of a resolver whose probes of the last 10 s all succeeded, one after the failure included.

| Option | Result |
|---|---|
| Every timeout is the CA's failure | Not built: a dead domain would get no final answer. |
| Extended DNS errors | Not built: a dropped query has none. |
| A random top-level name, and the result of the latest probe | 16 of 400 blamed, in one run of three: an answered probe finished before the dropped ones had timed out. |
| A second SERVFAIL from any resolver is final | Rejected: a faulty resolver answers twice before a slow healthy one answers once. |
| **A random top-level name, after all earlier probes have finished** | None blamed |

## Cost
A broken domain fails 0.5 s later, or after 10 to 12 s while another resolver is silent. A healthy lookup sends no probe. A resolver
that has never answered for the root, and answers everything with SERVFAIL, cannot be told from a broken domain on an isolated network.

## Tests
`TestUnboundDropsNoQueryOfABusyClient`, `TestOverloadedUnboundIsALocalFailure`, `TestFailingRecursionDiffersFromFailingDomain`,
`TestResolverThatStopsDuringABatchIsALocalFailure`, `TestFaultOfOneResolverIsRepeatedAtTheOther`.

**Later.** [Retries](../../validation-retries.md) replaced these rules and their tests, and closed what is open here.
