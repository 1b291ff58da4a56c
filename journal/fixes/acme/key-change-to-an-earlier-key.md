# The retry of a change to an earlier key got 409

**Found by** an independent test of the core (model-labelled). The first request committed while its retry waited for the sequencer, and the retry named the account itself as the key's owner.

**Cause.** The retry had read the account's old claim on that key, and took any owner of a claimed key for another account.

**Fix.** If the owner is the requesting account, the request sends its outdated update, whose reply shows that the change has committed. This has no cost.

**Test.** `TestRetryOfAChangeToAnEarlierKeyThatCommitsMeanwhileSucceeds`.
