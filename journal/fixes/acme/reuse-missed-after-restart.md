# An order reused no authorization after a shard's restart

**Found by** an independent test of the core (model-labelled). Within a second of a restart, an order was `pending` for a name that had just been validated.

**Cause.** The indexes are searched off the loop, as a request arrives. The replica had not replayed its log then, and led by the time of the proposal.

**Fix.** A replica that does not lead when an order arrives refuses it, and the frontend repeats the call.

**Test.** `TestOrderThatArrivesDuringARestartReusesAuthorizations`.
