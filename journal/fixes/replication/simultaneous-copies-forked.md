# Two copies that replaced one head both served

**Found by** an independent test of the fixes (model-labelled), on MinIO behind a proxy. A shard and a copy of its disks started together, while GETs failed and PUTs took 0.2 s. In 3 of 5 runs both acknowledged
accounts, and 239 to 268 were discarded afterwards.

**Cause.** Both gave up [the same unknown head](../../own-head.md) and started a generation, and a leader serves once that entry is committed. A generation's number comes from the term, so the two first objects
have different names, and both creates succeed.

**Fix.** The leader first creates a claim, whose name depends only on the head and an attempt number. The loser neither starts a generation nor suspends, and the winner's generation then fences it.
If none appears within 15 s, the loser makes the next attempt, because the claim may be that of its own dead predecessor. A winner that has not used its claim within 10 s must claim again.
A claim is a blob of sequence number 0, which earlier programs ignore and prune.

The first version still forked in the simulation if the winner's first append failed, because it then waited for a read of the old head. It now repeats the generation without one.
The same held if the winner's leader restarted before its first object. A successor now gives that read up after 1.5 s. It does not know that the head was claimed, so it exempts the old generation from pruning.

**Rejected on paper.**

- Waiting for the first object and a listing. The higher generation can arrive after the lower has served. Its writer must then delete it, and until then, or if it dies, that object supersedes the acknowledged entries.
- The head's generation plus 1 as the number, so that the names collide. Replays and overrides compare generations with terms.

**Cost.** One PUT before such a generation, or up to 1.8 s if the store stops responding just then. A leader change between the claim and the generation, or a repeated PUT of the claim, stops the group for 15 s.

**Tests.** `TestOnlyOneCopyReplacesAnUnknownHead`, `TestClaimOfAFailedLeaderExpires`, `TestFailedClaimDoesNotDelayTheGroup`. With the finder's script, exactly one side acknowledged in each of 3 runs. Copies of the sequencer, which had signed two roots in 4 of 7 runs, did so in none of 4.

## Two gaps of the claim
A review (model-labelled) found both, and each forked in the simulation.

| Gap | Fix | Test |
|---|---|---|
| The winner's first snapshot prunes its claim. A slow copy, which had listed the old head, could then create it again. | A listing follows the claim, and must still show that head. | `TestClaimOfAReplacedHeadIsRejected` |
| A claim expires while a history is unchecked, so after 15 s both copies had won one and suspended the archive. Both served between the check and their next claims. | After the check, such a leader releases nothing until it has examined the head again. That takes a listing and a commit, or 15 s if the store fails just then. | `TestOnlyOneCopyServesAfterALongCheck` |

An independent test of these fixes (model-labelled) then found two more on real processes, with leaders that restart during a long check.

| Gap | Fix | Test |
|---|---|---|
| The successors began in a suspension, so they passed the check and served for seconds before they gave the head up. Shards lost 86 and 106 accounts. | An unchecked leader that lists an unknown head releases nothing until it has read or claimed it. It gives a failing read up after 1.5 s, and a hanging one after 10 s. A restart during a suspension waits that long. | `TestOnlyOneCopyServesAfterALongCheck` |
| Each leader of one group left a claim, and the next waited 15 s for each. | After a rejection it lists the claims, and waits once for all. | `TestClaimOfAFailedLeaderExpires` |

On real processes, a shard that restarted during a suspension then served after 8.9 s with failing reads and 17.4 s with hanging ones, instead of 7.5 s. After two restarts of a leader during a check, the longest wait was 17.5 s instead of 31 s.

## What remains
These follow from reading, and have no test. In the model, writes of 2 to 9 s gave no fork beside an unknown head. They did beside a known one, which needs no claim, because both copies
suspend the archive (`TestKnownIssueCopiesBothServeBesideAnArchiveWithSlowWrites`).

- A claim that fails or takes over 1.8 s decides nothing, and the leader proceeds as in any outage. The loser also proceeds if the winner stores no object for 15 s.
- A copy that can read the head, or knows it, appends without a claim. It can acknowledge between the other's listing and the other's first object.
- A copy that has suspended the archive during its check can serve before its next claim if the check ends during a leader change or a failed listing.
- Generations with another cause, such as an emptied store, start without a claim.
