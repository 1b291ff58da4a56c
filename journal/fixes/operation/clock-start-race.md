# A starting node read its time source without synchronization

**Found by** a run of the end-to-end tests with nodes built for the race detector. A first attempt with `GOFLAGS=-race` checked nothing of the nodes, because `go tool` ignores that flag.

**Cause.** The first comparison of clocks opens connections, and their authorization reads `membership.getTime`, which was set only after the clock's start. No wrong result was seen.

**Fix.** It is set on the loop, before that comparison. It costs nothing.

**Test.** `TestPeerAuthorizationHasTheClockBeforeTheFirstComparison`, which CI also runs under the race detector.
