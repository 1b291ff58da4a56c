# A slow reader never finished a large revocation list

**Found by** an independent review of the clients (model-labelled), from the code.

**Symptom.** A list over 1 MiB is copied in parts. If two later lists were signed between two parts, the leader refused the rest and the reader started
again, so during continuous revocations a distant reader kept its old list.

**Cause.** The leader held only the current list and the previous one.

**Fix.** It holds a list until each reader that began it has finished, or has been idle for 30 s. That costs the memory of about one list per slow reader.

**Test.** `TestSlowReaderFinishesAListThatRevocationsHaveSuperseded`.
