# A replaced key revoked a certificate on a connection that was once delayed

**Found by** an independent test of the core (model-labelled). Idle HTTP/1.1 connections sent empty lines while the frontend was short of CPU time. Seconds later, and after a key
change had returned, `revokeCert` with the replaced key got 200 on up to 4 of 20 of them.

**Cause.** A request's start time includes all waits of its connection since the previous request, so that its timeouts cover them. The lease on the account was checked against that
time, which could precede the request by seconds.

**Fix.** The lease must cover the time at which the request was received completely. Resetting the wait after an empty line, as HTTP/2 does after a frame, would have left
TLS records without data and a request that is signed after its first byte.

**Cost.** A request whose input has waited may read its account once more.

**Test.** `TestWaitTimeOfAConnectionDoesNotExtendALease`.
