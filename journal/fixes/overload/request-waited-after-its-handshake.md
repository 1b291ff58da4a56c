# A request waited again after its handshake had waited

The model of a frontend showed responses after 6.7 and 6.9 s instead of at most 6: a new connection waited up to 5 s for its handshake, and its request up to 4 s more.

After a handshake has waited for 1.5 s, the first request now waits no more. It is admitted, or in a lasting overload rejected. An order of over 2 ms from a network without a certificate still waits, because a handshake must not buy it.
The test is `TestRequestAfterALateHandshakeGetsAResponseWithinSixSeconds`.

| In an overload, that request | Within 10 s after an outage of 10 s | With repeated failovers |
|---|---|---|
| Waits, as before | 83.0% | 95.2% |
| Is rejected | 78.5% | 93.3% |
| Is admitted unless the rate ceiling is active | 79.7% | 95.6% |
| **Is rejected, with a `Retry-After` of 10 to 30 s** | 82.0% | 96.1% |

Real overloads of 1 to 3 cores still have requests of up to 7.6 s, so there is [another cause](../../scenarios-after-the-speed-work.md).
