# Time in the state machines

## Problem
Independent tests of 58bd425 (model-labelled) found these faults. One wrong clock gave post-dated certificates, statuses that went back, null entries, and checkpoint timestamps that stayed ahead. A
long outage gave a certificate whose first signature came 17 hours after its CAA deadline, with right clocks.

## Why 100,000 seeds missed it
| Fault | The simulation | Now | Of 60 seeds on the old logic |
|---|---|---|---|
| Post-dated certificate | Clients built entries from the true time, and no check read an entry's validity. | One of two frontends has a wrong clock; the filler sends entries out of bounds. | 14 fail |
| Status goes back; orders fail; timestamps ahead | Steps stayed below an hour, on purpose, "so that every order must still succeed". Progress came from stored stages, not from the status that a frontend computes. Timestamps only had to increase, which one in the future does. | Steps of up to 3 days; the real status; timestamps against the true time | 3; 5; 5 |
| 500 for a refused entry | No order ever failed, and the answer was chosen in the frontend, which is not simulated. | Orders may fail across a long outage; the choice is in `shardapi`. | 15 |
| Late signature | A seed lasted under a minute, and signatures were recorded without their time. | Up to 10 days pass at once; each first signature has its true time. | 7 |

The common cause: the faults had been chosen so that the simplest oracle, "every order succeeds", stayed true. Each count is from a run
with only that check enabled, on the unreleased branch from which this code was taken.

## Where a rule lives
Replicas of two versions apply the same Raft log, and one that computes another root discards its disk. A rule selected by a new field
of the command does not help there: the older replica ignores the field. A new kind of command halts it. So the leader decides, and
states the decision in terms that both versions apply alike.

| Decision | Carried as |
|---|---|
| An entry is out of bounds | `Deadline` 0, which gives a null entry |
| An entry was signed late | The revocations of a key scan |
| A stalled round was signed in time | An empty key scan, with one more field |
| The shard's time | A certification without spans, with one more field |

The price is a second parse of each entry's validity on the sequencer's leader, off its loop, and one on the shard's leader.

## Late signatures
| Option | Verdict |
|---|---|
| Compare deadlines with the seal's timestamp | Wrong: all sequencers can stop between the seal and the signature, and the next leader signs the old timestamp. |
| Hold runs out of the log until the previous round is complete | Not built. It puts a Raft commit of a whole round's entries between two rounds, and the same stop still leaves a window. |
| Remove or replace unsealed entries | Not built. It breaks the append-only store on every replica, and does not help a sealed entry. |
| Only withhold the certificate | The leaf still gets a landmark, from which anyone can build a certificate. |
| **A margin at admission, a new seal behind a stalled round, and revocation of the rest** | An outage of mirrors makes no entry late. A stop of all sequencers leaves those of at most two rounds. |

The leader reads its clock after signing, so its bound holds across a pause. The outcome that a shard receives derives from the
revocations alone, so it survives a failover and a restore with no further state. Single revocations are on the CRLs and expire;
a revoked range would stay with every relying party, and only 4,096 exist.

Deadlines are kept per run, in the record that maps it to serial numbers, so a late entry takes the others of its run with it. The first
version of the rule for restores would have revoked delivered certificates, because a shard sends decided entries again if the readers
lost their batch records; a run now says which are decided. One such case remains: if the sequencer and all readers return to a backup
that has a round in progress, and the restore comes after its deadlines, that round's certificates are revoked.

## The shard's time
| Option | Verdict |
|---|---|
| The leader's clock, in each reply | Goes back with a failover. |
| The maximum over all commands | One wrong record, also in an existing log, would expire every new order for as long as it was ahead. |
| Commit each order's expiry | Needs a command that older replicas do not know. |
| **A committed time, and eras** | At most one small command per second under writes, and none while idle. The first reads of each second commit it instead of using ReadIndex. |

An era ends when the confirmed clock is over 5 minutes behind the committed time. Expiring all open orders then is simpler than keeping a
time per era, and their validation times cannot be trusted anyway.

An era changes no rule of the state machine. The leader stamps a command for an order of an earlier era with a time at which that order has
expired, which replicas of every version apply alike. Statuses have whole seconds, as commands do. Before, a frontend's finer clock showed
an order as invalid during the last second in which the shard still finalized it.

An order that is finalized just before its expiry needs time for its signature. The unreleased branch shortened authorizations by 10 minutes
for that, which broke the promise of 8 hours and needed a second notion of expiry. Now the deadline is 10 minutes after the expiry instead;
Chrome's policy allows 10 days for a validation, and the 8 hours for CAA stay as they are.

## Cost
A shard commits at most one more command per second, and reads fail while it cannot commit. The rules above revoke some certificates that
58bd425 would have delivered. Refusing every expired certificate was tried and undone, because the manual promises downloads after the expiry.
They end with the order, [after 10 days](fixes/acme/download-ended-before-its-order.md).

## Also found
The first three are from runs on the unreleased branch.
- 1 of the next 100,000 seeds had a late entry reported as valid: its revocation had expired and was deleted before its submitter asked. A shard fails an
  expired entry anyway, but the simulation's second submitter does not. The sequencer now reports every certificate below its expired size as failed.
- 3 of 100,000 seeds had a finalization refused as expired, with a reply that still showed the order as ready or pending. Raft had dropped the
  time command during a handover that did not complete, and the leader went on believing that it had proposed that second. It now forgets that on a failure.
- The extended simulation found, within its first 700 runs, that a landmark of only null entries expires in 1970 if the log has no other
  entry, or long ago if it was idle. The next landmark then deleted the map of sequence numbers, and a shard that had not yet learned the
  outcome waited for ever. Deletion now also requires the landmark's allocation to be that old.
- An entry that failed the profile's lint gave 500 and left the order ready, so clients looped on it too.
- Evidence: the shards' spans also map serial numbers to positions, but a restore breaks their order, so they cannot be bisected.
  The sequencer keeps its map instead, one record per run.

## Tests
`internal/sequencer/deadline_test.go`, `internal/shard/time_test.go`, `internal/sim/simulation/time_test.go`,
`TestFinalizingARejectedOrderGivesAFinalResponse`, `TestSerialIsLocatedForTheRetentionOfItsEvidence`, and the mutations of `listTimeMutations`.
