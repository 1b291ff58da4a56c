# An overloaded resolver failed healthy sites

**Symptom.** With `num-queries-per-thread: 8`, `TestOverloadedUnboundIsALocalFailure` got `dns` problems for 403 of 800 healthy names in one run of the whole suite. Beside another such run it failed in 1 of 36.

**Cause.** A resolver that has never answered a probe's random name counts as isolated, and its failures as those of the sites. The first probe waits 500 ms, and the test's name server takes 300. If that probe is late, the
overload begins before a second one, and none passes until the overload is over. In 120 runs with logged probes the first was in time, and all passed. With the first responses 250 ms later, 10 of 20 runs failed with the same message.
The probes of the two original failures were not logged. In production the same follows from a frontend that starts beside a cold resolver during a storm.

| Option | Result |
|---|---|
| An answer for the root zone also shows that the resolver is not isolated | `TestBrokenSiteFailsOnAnIsolatedNetwork` fails: behind a resolver that filters the random names, no broken site would ever become `invalid`. |
| **One more random name at the start, which is retransmitted for a minute** | Chosen. It reaches the resolver before the load does, and a late answer counts. |

A shared resolver that is overloaded before a frontend starts, and answers none of its random names, still looks like one that filters them.

**A second cause is not fixed.** With the late first responses, 3 of 60 runs still fail. In the one with logged probes, no probe failed for 8 s of the overload, and 3 names were blamed.
The other two had 323 and 385. A probe is one sample, so the share of the real lookups of unrelated domains that time out would be better evidence.
