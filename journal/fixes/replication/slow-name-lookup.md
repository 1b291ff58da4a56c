# A silent name server kept a restarted node from its peers

**Found by** an independent test of the protocols (model-labelled). With the first server of `resolv.conf` silent, a restarted frontend
reached no peer for as long as that lasted, although the second server answered.

**Cause.** The 1.5 s of a connection attempt included the name lookup, so each was canceled before the resolver turned to the second server
after 5 s. Connections to mirrors had the same mistake, with 3 s.

**Fix.** `internal/hostdial` runs a lookup independently of the attempt that started it, and keeps the last addresses of each host. An
attempt waits up to 300 ms for a fresh result, and otherwise uses those. Only an answer that the name does not exist removes them. A longer
timeout alone was not tried: it would have added 5 s to every reconnection, and so to a failover.

**Cost.** The addresses of a host are tried in turn and share the timeout, instead of racing IPv6 against IPv4.

**Tests.** `TestClientConnectsIfEveryLookupOutlastsAnAttempt`, `TestSlowOrFailingLookupDoesNotPreventConnections`.
