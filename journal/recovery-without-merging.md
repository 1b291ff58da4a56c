# The state machines' side of the WAL archive

- **Problem.** Without a complete copy outside a group, a restore merged what mirrors, readers and the sequencer held, and guessed the rest. Its patches stopped the CA
  when one mirror was dead and two replicas restarted, and the only way out spent one of 5 log numbers. Entries in seal records cost half of the log's throughput.

## A stored checked history instead of volatile continuity

The sequencer kept "a rollback is ruled out" only in memory, so that no backup could contain it, and asked its peers for it. Raft groups already start a *history* whenever no
running majority vouches for the state, under an ID that no restore repeats. A stored "history X is checked" is therefore harmless in a backup: the restored group is in history Y.
An override within one history and a halt clear it. That removed an RPC, a polling loop on each follower, and the special cases for snapshots and replayed halts. It also gave the
archive something to answer: whether it vouches for every history since X. A clone of a running machine defeats both forms alike; only the archive fences that.

## Who is awaited

| Option | Result |
|---|---|
| Only the archive | A rollback of group and archive together forks the log although a mirror holds the proof. Rejected. |
| Every node, as before | One dead mirror turns a restart into an outage. Kept only where the archive cannot vouch. |
| 3 mirrors, and up to 5 s for the others | Chosen. Every certified checkpoint is on one of any 3 mirrors. A node that fails to respond is not awaited, but is queried until it responds, and can halt the sequencer then. |

A waiver lives in one leadership. A stored one would have to be withdrawn, and would cover a later loss. Once the check is committed, no later leader needs it.

A shard with a confirmed history could serve at once. But its new finalizations would raise its sequence number past the sequencer's, which hides a loss. So it waits for one attempt
(at most 1.5 s), compares with the number that it had at the start of the check, and submits nothing before the check is committed. Only the sequencer could use those runs anyway.

## One command

`recover` first plans without writing, because the old `restore-log` had changed the state before it refused. It has no flag that accepts a loss in general: `--accept-data-loss` also
turned a timeout in the middle of the copy into lost entries. Now only a conflict gives up data, and any other error leaves the halt in place. The operator names the nodes to do without.

It always closes a log that has halted. Continuing one needed null entries for revoked indexes, a mark for lost landmarks, the entries of seal records, and two opposite guesses about deadlines.

- **Wrong guess:** that the state machine's restore code could go too. Raft logs of both earlier releases can hold each of those commands, so it stays for their replay.
- **Wrong guess:** that revoking a late claim stays right in a closed log. There a shard may skip sequence numbers, so an equal entry claimed a delivered certificate's index and revoked it
  (`TestLateClaimRevokesNoDeliveredCertificateWithAnEqualEntry`). The order of an abandoned entry fails anyway, so nothing is revoked now.
- **Cost.** Without entries in seal records, an upload that is in flight during a loss of group and archive can complete on a mirror after `recover` has read it. That entry is then in the
  closed log, without a certificate, and again in the next. It happened in 5 of the 80 rollback seeds. Failing every order from before the halt [now avoids it](fixes/recovery/leaf-in-two-logs.md), at the expense of those orders.
- **Kept:** the comparison of closed logs, which opens a log again if a backup holds a move that was never committed. Without it the leader signs that log's last seal, which may be a second root.

On 4 cores the log is limited by the CPU, so removing the entries shows only as CPU time. In three alternating runs of `mtca-sim log-bench --rate 300000 --duration 5s`, the second release certified
99,000 to 108,000 entries/s, and this one, with its archive, 100,000 to 105,000. The leader's time per entry went from 9.6–10.6 to 9.0–9.4 us, and a reader's from 2.3–2.6 to 1.9 us; the archive node takes 1.1 us.

## Readers that return

A reader that was absent used to report its lost revocations until the operator typed them in, and to stay unready until it was emptied. It now sends them to the sequencer, and then copies all
events again if it lacks any. That gives readers the right to revoke, so it is limited to closed logs.

## Replies from a leader's memory

| Reply | Paused or cloned leader |
|---|---|
| Account and its lease, sealed size, shard position, serial number lookup | Follows a linearizable read, which checks the archive's head. A replica withholds all changed accounts after each load of its state. |
| Finalization under a lease | Is a command, so the archive fences it. |
| Checkpoint signature | Follows an archived seal, its record and a linearizable read. |
| Outcome of entries, events, CRLs | Final once applied. |
| Long poll of the head | **Was wrong:** a changed head came without a read, and the reader counted it as a confirmation of its revocations. An outdated leader's head differs too. Now only a linearizable head counts, and the reader asks for one every second while heads change. |

## The copy of the accounts

Shards no longer write it, so no key change waits for the sequencer. The stored copy stays, read-only: a shard's backup from the second release may need it, and so may a shard that was
being restored at the upgrade. Each state of that format is compared with it once.

## A restart with 3 mirrors can fork if the archive is rolled back too

Two mirrors were stopped, and the other three cosigned a certificate. Then the groups, their archive, both readers and one of those three returned on older disks, and the two other cosigners stayed down.
The old archive looked complete, the three mirrors that responded knew nothing, and a second certificate got the same serial number. The second release held, because it waited for every mirror.

| Option | Cost |
|---|---|
| Wait for every mirror, as before | One dead mirror stops issuance after a restart of two replicas. |
| Wait for 4 of 5, which include two cosigners of every quorum | It survives one rolled-back mirror. A restart with two dead mirrors needs `recover --without`. |
| **Wait for 3** | This fork, which needs a restored archive. The manual forbids that, and states the limit. |

A restart with two dead mirrors must resume without an operator, and the sequencer gets the same inputs in both cases. So no rule gives both.
That was wrong: [the inputs differ](fixes/recovery/rolled-back-mirror-completed-the-quorum.md).
