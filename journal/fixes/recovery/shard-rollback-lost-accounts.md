# A shard's rollback undid key changes and deactivations

**Found by** a review of the documented limits, and by an independent test of the operator's tools (both model-labelled). After a restore from a backup, a
replaced or deactivated account key worked again, and later accounts were gone. If all replicas returned with old disks and the log had nothing newer, the
shard did not even ask the operator.

**Cause.** Only the shard's own disks had any record of an account.

**Fix.** The sequencer holds a copy of every account and key claim that changes. The command that writes one also marks it as pending. The leader sends the pending
records with its epoch and applied Raft position, and holds each reply that reveals one until the sequencer has it. In a new history the shard serves no account until
it has compared that position with its lineage. If it lacks the entry, it waits for the operator, and then fetches every record beyond the position that it last saw stored.
The result of the check is committed, so a later change of leader needs no sequencer. The deactivation of an authorization sends a record too, only so that its loss is noticed;
the override then ends the reuse of all authorizations.

| Option | Verdict |
|---|---|
| A periodic report of the position | Only shortens the interval, and leaves the replaced key working after the override. |
| A counter of account writes | A replica of the first version would apply writes without counting them during an upgrade. The Raft position is the same on all. |
| The frontend writes the copy after the shard | If it dies in between, the retry sees a deactivation that has no copy. |
| Copy only key changes and deactivations | They need their account and its claims, which may be lost too. Copying all records needs no decoding and fewer cases. |
| Every write waits for the sequencer | Closes the second case below, but stops registrations from the first second of an outage. Key changes and deactivations [needed the sequencer already](../../../docs/design/revocation.md#caches-and-their-age-limits), so they wait without limit. Other writes wait for at most 1.5 s. |
| Serve accounts until the sequencer has answered, as before | A shard that is cut off would let a deactivated key order on the other shards. |

**Cost.** An account write takes two more commits, shared by all writes of that moment. The sequencer's state grows by the size of the accounts, contacts included. After a start of most of
a shard's replicas, its accounts get 503 until a sequencer leader answers, which a halted one does not. A shard that is cut off from the sequencer acknowledges no key change or deactivation.

**Still open.** Each case loses every disk that had the data:
- A shard and the sequencer both return to before the change. Readers could hold a third copy, which would move the limit again and put contacts on the public tier.
- A registration or a change of contacts is acknowledged while the sequencer is unreachable, and the shard is rolled back before it returns.
- Orders and evidence since the backup. A copy of those is a second write of all of a shard's traffic to the one central group, or [a continuous backup](../../backup.md).

**Tests.** `TestShardWithOnlyOldDisksKeepsADeactivation`, `TestRestoredShardKeepsLaterAccountChanges` and the others in `internal/sim/simulation/accounts_test.go`. The simulation's
recovery seeds now deactivate accounts throughout, and accept no loss of one unless the sequencer has lost data too.
