# Challenges failed for minutes after the resolver's uplink had returned

**Found by** an independent test of the core (model-labelled). After an outage of 260 s, up to 410 of 410 correct challenges became `invalid`.

**Cause.** Unbound marks a name server that keeps timing out as down for 15 minutes. One of the 13 root servers recovers first, so the CA's probe
found the resolver healthy and blamed the domain.

**Fix.** `deploy/unbound.conf` keeps that state for 5 s, which is within the 10 s for which the CA takes the blame after a failed probe. The cost,
which was not measured, is that Unbound learns each server's round-trip time again, and asks dead servers more often.

**Test.** `TestResolverAsksANameServerAgainAfterAnOutage`.
