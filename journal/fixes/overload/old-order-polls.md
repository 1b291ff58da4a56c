# Polls of old orders blocked a shard

**Found by** the storm test: 17,000 polls a second of orders that had left the cache blocked a shard's loop for over a second.

**Cause.** Only downloads were read off the loop. Each poll read the database on it, and displaced an order in progress from the cache.

**Fix.** Orders and authorizations outside the cache, and every orders list, are read from a snapshot off the loop. That queue is bounded separately, so
a flood of polls gets 503 and leaves room for other requests. The storm was not repeated.

**Test.** `TestPollsOfOlderOrdersAreNotReadOnTheLoop`.
