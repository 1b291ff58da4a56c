# The loss of a relay failed requests

**Found by** an independent test of [the relay](../overload/cut-off-frontend-made-orders-late.md) (model-labelled). When the relaying frontend stopped or paused, 6 to 23 of 120 downloads got 503, although a third frontend worked.
No answer was wrong.

**Cause.** A relayed call had one attempt.

**Fix.** It is repeated every 250 ms within its timeout, on the route of that time. A direct call repeats the same requests, so they are idempotent. The same run then had no 503.

**Cost.** If no other relay exists, the calls of that second fail later: within about 2.5 s for a shard that counts as down, and otherwise at their timeout.

**Tests.** `TestRequestIsRepeatedAfterTheLossOfItsRelay`, `TestRequestFailsEarlyAfterTheLossOfTheOnlyRelay`.
