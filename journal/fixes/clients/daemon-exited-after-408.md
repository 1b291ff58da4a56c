# A stalled request ended a daemon

**Found by** an independent test of the clients (model-labelled). The path stalled for 7 s between two TLS records of a finalization, and the frontend responded with 408. A daemon or proxy without a certificate exited with 1.

**Cause.** The client took every status below 500, other than 429, for a final rejection.

**Fix.** The ACME client reports 408 as a connection error, so every command repeats the request as after a lost connection.

**Test.** The case "incomplete request" of `TestRetries`.
