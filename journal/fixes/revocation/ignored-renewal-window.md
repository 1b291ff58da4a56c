# An ignored renewal window canceled an earlier one

**Found by** an independent test of the clients (model-labelled).

**Symptom.** After a second, overlapping window that started in 6 days, a certificate had neither window, but its default one.

**Cause.** The reader chose the latest window without the certificate's lifetime, and the frontend then dropped it.

**Fix.** If an older window of the certificate starts earlier, the reader reads the entry and chooses the latest window that applies. That costs one
bundle for each such request.

**Test.** `TestIgnoredRenewalWindowLeavesTheEarlierOne`.
