# The CA's own faults failed challenges

Found by independent tests of the ACME state, the protocols and the operator's tools (model-labelled).

| How it showed | Cause | Fix | Cost | Test |
|---|---|---|---|---|
| After a SIGSTOP of 11 s, 20 of 20 correct challenges were `invalid`. | Deadlines elapsed during the pause. | A failed check that overlaps a pause of 2 s is a local failure, for every method and at perspectives too. | A timer every 0.5 s | `TestTimeoutDuringAPauseIsALocalFailure` |
| A frontend without a route blamed the site, and then rate-limited it. | Every error of `connect` was the site's. | An error that `connect` returns at once is local. A router's ICMP error still is not. Linux only. | An IPv6-only site stays open at a CA without IPv6. | `TestMissingRouteIsALocalFailure` |
| A second `dns-01` for one name failed on the first one's record. | Unbound cached it for 60 s. | It caches for 5 s, and the CA asks again once a wrong answer has expired. A shorter TTL alone would leave a window. | A wrong record fails up to 6 s later. More queries reach root and top-level servers. | `TestCachedRecordOfAnEarlierChallengeIsNotFinal` |
| A rolling restart of the perspectives gave 503. | Two restarts broke two calls of one check. | Without a quorum, failed calls are repeated once. Draining would not cover a crash. | None | `TestCheckSurvivesARollingRestartOfThePerspectives` |

An independent test of the core (model-labelled) found two cases that this missed. A lost link looks like a site's silence, so a timeout or an
unreachable host now counts only while the route exists and its interface has a carrier (`TestLostLinkIsALocalFailure`). With two resolvers the
repeated TXT lookup could meet the other cache, so it is repeated once for each (`TestCachedRecordAtEachResolverIsNotFinal`).

A loss of connectivity at or beyond the first router has [its own entry](uplink-outage-failed-challenges.md).
