# `mtca request` lost its exemption after a change of the certificate's key

**Found by** an independent test of the clients (model-labelled). At the name set limit, every run got 429 after `key.pem` was moved away, as a compromise requires, or after a kill between
the writes of `standalone.pem` and `order.json`. With `--trust`, a [resumed certificate](failed-run-blocked-renewal.md) that had expired failed every run.

**Cause.** The command sent `replaces` only if nothing had changed, although the server needs only the same account and a shared name. It also checked a resumed certificate
before it decided to replace it.

**Fix.** After a 429, it sends `replaces` whenever `order.json` names its account, and repeats the order without it after `unauthorized`. It replaces a resumed certificate for another key, or with an ended window, before any check.
The request for that window is retried, because one 503 failed the run.

**Mistake.** My first version sent it at once. An independent test (model-labelled) showed that a new key then waited for the old certificate's shard while that was down.

**Cost.** One refused order. Before the window opens, the limit still applies.

**Test.** `TestRateLimitedRequestResumesTheOrderOfAFailedRun`.
