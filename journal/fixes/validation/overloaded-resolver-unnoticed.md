# An overloaded resolver failed healthy sites

**Symptom.** With `num-queries-per-thread: 8`, `TestOverloadedUnboundIsALocalFailure` got `dns` problems for 403 of 800 healthy names in one run of the whole suite. Beside another such run it failed in 1 of 36.

**Cause.** A resolver that has never answered a probe's random name counts as isolated, and its failures as those of the sites. The first probe waits 500 ms, and the test's name server takes 300. If that probe is late, the
overload begins before a second one, and none passes until the overload is over. In 120 runs with logged probes the first was in time, and all passed. With the first responses 250 ms later, 10 of 20 runs failed with the same message.
The probes of the two original failures were not logged. In production the same follows from a frontend that starts beside a cold resolver during a storm.

| Option | Result |
|---|---|
| An answer for the root zone also shows that the resolver is not isolated | `TestBrokenSiteFailsOnAnIsolatedNetwork` fails: behind a resolver that filters the random names, no broken site would ever become `invalid`. |
| **One more random name at the start, which is retransmitted for a minute** | Chosen. It reaches the resolver before the load does, and a late answer counts. |

A shared resolver that is overloaded before a frontend starts, and answers none of its random names, still looked like one that filters them. A public CA has no isolated
network, so there only a refusal now exempts a resolver (`TestPublicCANeverTakesItsResolverForIsolated`). At a private CA the two cases give the same packets for as long as no random name is answered.

## The second cause: probes sample the wrong moments

With the late first responses, 3 of 60 runs still failed, and 1 of 60 in a second series. In that run the confirmations got 7 and 6 of their 8 names, and then two single probes passed, while
510 of 800 checks got no answer. The load is retransmissions, which arrive in bursts. A burst fills Unbound's queue, the rest of it is dropped, and the queue is empty again 300 ms later. A probe between two
bursts, or on the other thread, finds a healthy resolver. More probes would only make the failure rarer.

| Option | Result |
|---|---|
| The share of real lookups that time out, by unrelated domains | Not built. Domains cost nothing to a subscriber who has many, and on a quiet CA one broken site is 100%. Either would suspend every `invalid`. |
| The share of answered lookups whose first transmission got no response, with one ID for each transmission | Not built. It needs no further queries, but it is still a share with a threshold, and a slow name server can forge it behind a resolver that discards old queries (Unbound's `discard-timeout`). |
| A control query after each retransmission; one response clears the resolver | Rejected by reasoning: a slot can become free between a query and its control, and a run has a thousand bursts. |
| The same, with a random name or type in the domain's own top-level domain | Not built. It spares the root name servers, but needs one control for each top-level domain of a batch, and a resolver on an isolated network may filter it unnoticed. |
| **A random top-level name after each retransmission in the second half of the period; one loss is the CA's fault** | Chosen |

The control leaves on the batch's socket directly after its queries, so it reaches the same thread with the queue in the same state. The evidence belongs to one check: a lost packet delays the results of
one batch, and no other. It also covers a lookup that the drops delayed until too little time was left for the site. A check that ends within 8.5 s sends no control. A batch with a silent domain sends about five.

| Build, with late first responses, 20 runs at once on 3 cores | Runs of the unchanged test that passed |
|---|---|
| Before | 57 of 60, 59 of 60 |
| With controls | 100 of 100 |
| Probes and the check of the top-level domain switched off | 0 of 20, with hundreds of names blamed in a run |
| The same with controls | 60 of 60 |

`TestResolverThatDropsBurstsFailsNoHealthySite` has a simulated resolver that accepts two recursions of each burst, so that every probe passes. Before, it blamed 158 of 200 sites.
In `TestManyUnresponsiveDomainsAreNoOverload`, 1,000 silent domains and 10 firewalls still become `invalid` within 18 s.
