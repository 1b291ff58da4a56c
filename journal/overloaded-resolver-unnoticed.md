# An overloaded resolver failed healthy sites

**Not fixed.** With `num-queries-per-thread: 8`, `TestOverloadedUnboundIsALocalFailure` got `dns` problems for 403 of 800 healthy names in one run of the whole suite. Beside another such run it failed in 1 of 36,
with 205. Both runs also had `serverInternal` results, so the overload was noticed for a part of the time.

The cause is not known. A failure counts as the CA's own only if a probe has failed since the check began, or the top-level domain does not resolve. Both are samples, and an overloaded Unbound still answers some queries.
Whether the failure existed before DNS sockets were read in ticks was not tested.
