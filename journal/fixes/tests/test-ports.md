# Tests that lost their port

**Found by** CI, twice: `TestWrongResponsesAreDetected` and `TestOversizedDatagramIsRepeatedOverTCP` failed with
`listen udp: address already in use`.

**Causes.** The first took an ephemeral TCP port, closed it and bound the number for UDP, where any DNS client's socket may
be. The second held a reservation, but a reservation checked only its lock port, so a socket that outlived the previous
holder broke the next one. Which socket that was is not known. A process that is still exiting and a child between fork and
exec both have that effect.

**Fix.** `testutil.ReserveAddress` gives single ports from below the ephemeral range. Every reservation binds each of its
ports for TCP and UDP once, and skips a range that is not free. The probe holds `syscall.ForkLock`, because a forked child
would otherwise keep the probe's own socket. It costs 1,000 `bind` calls per cluster.

**Test.** `TestReservationSkipsRangesWithLeftoverSockets`. On 15381c3, `internal/sim/load` and `internal/validation/resolver` passed 50 times
together on a busy machine, in a network namespace without the other packages' tests.
