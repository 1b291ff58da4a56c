# A cached list of landmarks removed landmarks

An independent test of the clients (model-labelled) found this regression. A `/landmarks` response that was 1 s old removed the newest landmark
from a snapshot, with exit code 0, so a certificate that had verified was rejected.

**Cause.** The fix for [forged lists](forged-landmarks.md) let any list replace the stored landmarks once the checkpoint had grown.

**Fix.** If the stored landmarks continue the served list, the client keeps them. Only a list that contradicts them replaces them.

**Test.** `TestLaggingListOfLandmarksRemovesNone`.
