# A retried append fenced its own leader

**Found by** an independent test of the fixes (model-labelled), on MinIO behind a proxy. The bucket stored one append, but the response was lost or was 500. While GETs failed, the shard then acknowledged nothing
(40 s observed), although no node had failed and no copy ran. It did the same if that one object was corrupt (45 s observed).

**Cause.** The S3 client repeats the PUT, and gets 412. A copy's append has the same effect, so the leader is fenced until it has read the object. It also sets [`IsOvertaken`](../../own-head.md#design), so a restart
of the leader does not end the wait. Before that flag a restart did, and a corrupt object cost 21 to 23 s.

**Open.** The group serves again once it can read the object, or after `recover`. It loses nothing. No fix was tried.

**Rejected on paper.** Reporting the 412 of a repeated PUT as a plain failure. A resumed group's first attempt typically fails on a dead connection, so exactly that 412 may be the only sign of a clone, and the wait would become a fork.
A fix needs evidence of the writer that a listing returns.

**Test.** `TestKnownIssueRetriedAppendStopsTheGroupInAReadOutage`.
