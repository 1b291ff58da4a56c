# An outage of 14.8 s failed a site that responds in 0.9 s

**Found by** an independent test of orders and validation (model-labelled). The outage began while the CA waited for the first response.

**Cause.** The 17 s counted from the start of the check, but such an outage ends after 16 s. A connection attempt that was in progress then could wait for its next SYN until the deadline, and the response
needed another second.

**Fix.** The period is 17.8 s. A lookup or connection attempt that still waits at 16.3 s sends new packets then. A minimum time for each step was rejected on paper:
a broken site with IPv4 and IPv6 would then take over 20 s.

**Failed attempt.** Ending the whole attempt at 16.3 s discarded slow lookups in progress, which `TestResolverRestartFailsNoSlowDomain` found.

**Cost.** A broken site fails 0.8 s later.

**Test.** `TestOutageThatStartsDuringASlowResponseFailsNoSite`.
