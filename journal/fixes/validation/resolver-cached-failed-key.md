# Orders failed for a minute after a short outage of the uplink

**Found by** an independent test of the public configuration (model-labelled). The uplink failed for 3 s while Unbound fetched the keys of `org`. From 10 to 60 s later,
every correct order under `org` became `invalid` with a problem that blamed its name servers.

**Cause.** Unbound caches a failed key for 60 s, which no setting changes. The CA's probes needed only the root's key, so they found the resolver healthy.

**Fix.** A failure counts against a domain only if its top-level domain resolves. That does not cover the key of a signed domain itself, so a SERVFAIL is also the
CA's own for 70 s after two failed probes. One failed probe would be too sensitive, since a busy CA sends 700 in that time.

**Cost.** One more query for each failed lookup. After an outage, a broken domain's challenge stays open for a minute longer.

**Tests.** `TestFailingTopLevelDomainIsALocalFailure`, `TestServerFailureIsLocalWhileAFailedKeyMayBeCached`.
