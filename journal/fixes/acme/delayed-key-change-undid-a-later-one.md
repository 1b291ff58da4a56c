# A delayed key change undid a later one

**Found by** reading [the fix of the retry](key-change-retry-refused.md), and shown only in a test of the frontend. A change from key A to B was delayed. Its retry committed at a later
version of the account, and the client changed back to A. The first request then set B again. All of that must happen within its 5.5 s.

**Cause.** The request recognized the retry's update only at the version that it had read itself. Afterwards the account had the signer's key again.

**Wrong guess.** A change to an earlier key skips the check of the remaining time. That check only makes a 503 with an effect less frequent, which the manual allows, and the nonce prevents a replay. It had hidden this bug by chance.

**Fix.** A request gets 403 if the account's update IDs show its change at any version since its authentication, and the account no longer has the new key. This has no cost.

**Test.** `TestDelayedKeyChangeDoesNotUndoTheReversalOfItsRetry`.
