# A retried append fenced its own leader

**Found by** an independent test of the fixes (model-labelled), on MinIO behind a proxy. The bucket stored one append, but the response was lost or was 500. While GETs failed, the shard then acknowledged nothing
(40 s observed), although no node had failed and no copy ran. It did the same if that one object was corrupt (45 s observed).

**Cause.** The S3 client repeats the PUT, and gets 412. A copy's append has the same effect, so the leader is fenced until it has read the object. It also sets [`IsOvertaken`](../../own-head.md#design), so a restart
of the leader does not end the wait. Before that flag a restart did, and a corrupt object cost 21 to 23 s.

**Fix.** The leader keeps the bytes of a rejected append. If it then cannot read that object, it compares their MD5 hash with the ETag in a listing. Each object has a random salt, so a match proves as much as a read.
It continues as from any known head, with a repair. Without a match it waits as before.

**Rejected.**

- Reporting the 412 of a repeated PUT as a plain failure (on paper). A resumed group's first attempt typically fails on a dead connection, so exactly that 412 may be the only sign of a clone, and the wait would become a fork.
- Comparing the ETag inside the store's `Create`, which was built first and is shorter. Its test of a failing listing took 10 s, which showed the flaw: the 412 reached the leader only after the listing, and a call of 1.8 s starts a suspension.
  A copy's append would then no longer have fenced this leader.

An independent test of the fix (model-labelled) found that the listing after the proof set `IsOvertaken` again, so a successor waited if the leader died during its next append. A known head no longer sets it
(`TestSuccessorServesAfterARecognizedAppend`). It also found that a repeated first PUT failed the bucket's probe, so that a copy went on without its claim. That 412 now counts as success (`TestProbeSucceedsAfterARepeatedRequest`).

**Cost.** One listing after each failed read of such an object, and up to 16 MiB of memory. If the read hangs, the group first waits 10 s for it.

**Open.** With SSE-KMS or SSE-C an ETag is no hash of the content, and a successor does not have the bytes. The group then serves again once it can read the object, or after `recover`. It loses nothing.

**Tests.** `TestLeaderRecognizesItsRepeatedAppendInAReadOutage`, `TestLeaderDoesNotTakeTheAppendOfACopyForItsOwn`, `TestListingMatchesOnlyTheStoredContent`, and `TestKnownIssueRetriedAppendStopsTheGroupInAReadOutage` for the rest.
