# The search for a blocked key looked finished before it began

**Found by** an independent test of long operation (model-labelled). Right after a key was blocked, `unscanned_key_count` was 0, and a snapshot from then lacked most of its revocations.

**Cause.** The status is a copy that is up to one tick old.

**Fix.** The leader updates it before it acknowledges a blocked key. The cost is one such update.

**Test.** `TestStatusCountsABlockedKeyOnceItIsAcknowledged`.
