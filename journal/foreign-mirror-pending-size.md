# The pending size of another operator's mirror

## Problem
Five Sunlight mirrors; two accept a checkpoint but not its entries. The whole CA is restored to the previous checkpoint, and those two
restart. The CA then signed a second root for that size and issued a certificate, without a halt. A model-labelled review found it.

There were three causes.

1. The rollback check took the pending size from the 409 of an empty `add-entries`. tlog-mirror promises only "a valid pending
   checkpoint" there. Sunlight stores the size and root that `add-checkpoint` compares, but keeps the signed note in memory, so
   after a restart `add-entries` names the cosigned checkpoint.
2. The uploader's next `add-checkpoint` did get the true size, and only excluded the mirror, because the size is unsigned.
3. Found while fixing those: if the early `add-entries` of a round failed, the size in the 409 of its `add-checkpoint` was dropped
   with the error. And an idle uploader sent only `add-entries`, which succeeds for the cosigned size whatever is pending.

## How to ask
`add-checkpoint` answers only a request with the log's signature, and the leader may sign nothing before it has ruled out a rollback.

| Request | Why it lost |
|---|---|
| The last certified checkpoint, which is signed already | A new log and the later logs have none, and those are where a lost `next-log` shows. It also moves an empty mirror to a branch that is not verified yet. |
| The last seal, signed again | A backup can hold a seal that its group never committed. |
| The empty tree with a proof, which no mirror may accept, so that nothing is stored | An implementation that checks the proof before the old size would answer 422 for every size, which reads as 0. Tessera accepts any first checkpoint anyway. |
| **The empty tree with old size 0** | It is a prefix of every history. 200 means size 0, and 409 carries any other size. |

Its timestamp is 1, because a signature states that its tree was the largest at that time. The mirror stores it, also for logs that were never
opened, and anyone can then have it cosigned. So a checkpoint of size 0 now counts as none wherever one would show that a log is open.

The first version signed for every origin. `TestAbandonmentAfterARestoreRevokesNoDeliveredCertificate` blocks the CA key, and hung on log numbers
that its mirrors do not know. An empty `add-entries` now finds those first. That one had `upload_end` 0 at first, so after the next restart the real
Sunlight cosigned and published the empty checkpoints of all unopened logs. It now names a size that no log has.

## What an unsigned size may cause
A true claim and a false one are the same bytes: tlog-mirror has no way to read a pending checkpoint. So one of two promises must go: "no second
root while any mirror knows the first", or "one mirror cannot stop issuance". The fault model has rollbacks and no lying nodes, and a halt
is reversible where a fork is not.

| Option | Why it lost |
|---|---|
| Exclude the mirror, as before | The fork above |
| Halt on the claims of 3 mirrors | The lost checkpoint may have reached only one. |
| Wait while the claim stands, without a committed halt | The next leader forgets the claim if the mirror is then silent. |
| Believe only the first response after a restart | A delayed `add-checkpoint` can arrive at any time. |
| **Ask once more, then halt** | One corrupt response causes no halt, and a mirror that serves `/pending-checkpoint` must show the signature. |

At first the way out of a false claim was to retire the mirror and close the log. That was wrong twice. A mirror is retired only 37 days after its
replacement. And `recover` closes logs until no halt is left, so a mirror that claims a size for every origin would have used up all five log numbers in one command.
`recover` now stops at a second unsigned claim, and `--dismiss-claim` continues the log. It is a flag of its own, because `--without` also names a truthful mirror that has died.

The claim is compared with the size that was signed when it arrived. The leader starts nothing until the second response, for at most 6 s and
once for each claimed size. Otherwise the next seal could pass the claim, and hide it.

A 422 from `add-checkpoint` means that a second root exists already, or that the proof was corrupted in transit. It halts the sequencer only with a signed
checkpoint of the other branch. Before, such a round stalled without a cause in the status.

## A bucket's 403
A bucket that the public may not list answers 403 for a missing `/checkpoint`, so three such mirrors kept a new log from ever starting. Taking 403 for
"none" would let a gateway that refuses everything pass as an empty mirror. It now counts only if `add-checkpoint` gives size 0. With any other size the leader has
a seal to upload, after which the key exists. The status names each mirror that has not answered, with its error.

`recover` reads checkpoints with its own client, and at first took that 403 for no response. It could then close an empty log only with `--without` for every such
mirror. It now uses the same confirmation (`TestRecoveryAcceptsStatus403OnlyFromAMirrorWithoutACheckpoint`).

## Tests
With five real Sunlight mirrors and the steps above, the previous release issued a certificate on the second root, and this one halted. With three Tessera mirrors
behind a server that answers 403, the previous release was not ready after 15 s, and this one after 1 s. In CI:
`internal/sequencer/foreignmirror_test.go`, with the scripted mirrors of `mirrortest.ForeignMirror`.
