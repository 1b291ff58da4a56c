# The monitor discarded a forked checkpoint

**Found by** an independent test of the clients (model-labelled).

**Symptom.** A mirror served a CA-signed checkpoint of a shorter branch in 2 of 3 responses. The monitor exited with 0 and kept no evidence.

**Cause.** A checkpoint below the audited size is requested again, in case a cache served it. Only the last response was verified.

**Fix.** Each such checkpoint is verified and proven consistent before it is discarded. That costs a few tiles for each stale response.

**Test.** `TestShorterForkIsReportedAlthoughTheNextResponseIsConsistent`.
