# `mtca request --trust ""` verified nothing

**Found by** an independent review of the clients (model-labelled).

**Symptom.** With an unset shell variable as its value, the flag was ignored and the command exited with 0. `--tls-root ""` selected the system's roots.

**Cause.** An empty value could not be told from an absent flag.

**Fix.** Either is a usage error, as in `mtca verify`.

**Test.** `TestRequestRejectsEmptyTrustFlags`.
