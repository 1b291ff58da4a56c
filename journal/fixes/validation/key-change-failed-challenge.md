# A key change failed a challenge in progress

**Found by** independent tests of ACME and of recorded client histories (model-labelled). After a key change, a poll at another frontend made
a slow, correct challenge `invalid`.

**Cause.** The resumed validation built the key authorization from the poller's current key.

**Fix.** The started validation stores the thumbprint with which the challenge was answered, and a resumed one uses it.

**Test.** `TestResumedChallengeKeepsItsKeyAuthorization`.
