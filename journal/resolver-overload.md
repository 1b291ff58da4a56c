# An overloaded resolver

## The problem
With 2,500 CAA checks/s for 6 s and name servers 300 ms away, 9,384 of 15,000 checks failed with type `dns`. Debian's Unbound drops
a client's queries beyond `wait-limit` (1,000), and a frontend is one client. The CA blamed the domain, because the resolver had
answered something else: the root's SOA record, from its cache.

## Settings
`wait-limit: 0`, no minimisation of query names, and room for 8,192 queries for each thread: none of 15,000 fails, nor any of 30,000
at 5,000 checks/s, which is the 10,000 queries/s of a frontend. The settings were not measured one by one.

## Who is at fault
| Option | Result |
|---|---|
| Any response clears the resolver (before) | 396 and 398 of 400 checks blamed on the domain, with `wait-limit: 10` and with 8 queries for each thread |
| Every timeout is the CA's failure | Not built: a dead domain would get no final answer. |
| Extended DNS errors | Not built: a dropped query has none. |
| A random top-level name, and the result of the latest probe | 16 of 400 blamed, in one run of three: an answered probe finished before the dropped ones had timed out. |
| **The same, after all earlier probes have finished** | None blamed |

A first SERVFAIL is now repeated after 0.5 s, at the next resolver, since other resolvers report overload that way. That delays a
broken domain by 0.5 s. A healthy lookup sends no probe.

## Found on the way
The check for DNSSEC asks for the root's SOA record, and the parser called that record malformed. The mocks had sent the AD bit
without the record, so no test saw that a public CA never became ready with a real Unbound. `TestUnboundWithASignedRootIsUsable` does.
