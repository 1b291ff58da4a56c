# Several CA keys in one cluster

## Problem

A new key needed a new cluster, and so lost every account. Chrome's policy (2.6.2, 2.6.3) requires one active key and two offline
reserve keys, and allows four active keys that issue concurrently, each with one open log. The draft (Section 5) makes each key a CA of
its own: another ID, issuer name, log origins, landmark IDs and CRLs, and serial numbers that start again. An operator wants to
try a new key on a share of the orders, and to go back. The [first rotation](ca-key-change.md) switched everything at once, for good.

## Where a key's log lives

| Option | Result |
|---|---|
| One sequencer group, whose logs 6 to 10 belong to the second key (the first rotation) | A share needs two open logs. Rounds, landmarks, deadlines, the rollback check, restores and the readers' events all assume one. The old and the new key would share every process and token failure, and operators would see two numberings. |
| One process that runs a sequencer replica for each key | Saves processes, but method numbers, metrics, the status and the data directory all need a CA dimension. A process still holds every key. |
| A second cluster that reads the first one's accounts | Orders, authorizations, rate limits and `replaces` would have two homes, and the first cluster could never go. |
| **A sequencer group and readers for each active key, unchanged, behind the same frontends and shards** | Chosen. Everything that is promised for one log holds for each, by the same code. A reserve key has no node. The cost is 3 sequencer processes and the readers for each active key, which may share the machines of the others. |

## How a shard feeds several sequencers

| Option | Result |
|---|---|
| One stream, which each sequencer receives whole, with null entries for the others' orders | Every log grows at the full rate, and one sequencer's outage stalls all. |
| A CA field in positions, runs, ranges, spans and keys | Changes most stored records of shards and sequencers. |
| **The CA's index in the high 6 bits of the epoch** | Chosen. A stream was already named by an epoch, which only counts overrides. Stored positions belong to the first CA as they are, and no sequencer or reader changes. |

An entry is built for its CA before it is committed, so a change of the shares needs no barrier, and no order is reopened.

The history check of a shard asks every active CA. Checking each CA by itself would keep a restarted shard issuing while another CA's
sequencer is down, but an order that a rollback lost from one log could then get a second leaf in another.

## Where the shares are stored

In the cluster file, going back would need the offline directory and a reload of every frontend. As rules in the shards, it is
one command. A share applies to names and not to orders: with a random choice for each order and certificates of 7 days, every site would meet the
new key within months, and so would its oldest clients. There is no automatic failover between keys, because a change of the
sequencer's leader would then move sites to a key that the operator has not chosen for them.

## Blocked keys

They are events of a sequencer, and must revoke the certificates of every CA and outlast the CA that blocked them.

| Option | Result |
|---|---|
| Frontends take the union of all lists | The outage of any CA makes the union stale and stops all orders. Nothing revokes the other CAs' certificates. |
| Move them to the shards | A new home for data that the sequencer's admission check and its restore depend on. |
| **Each sequencer's leader copies its keys to the others, and confirms a block only once all have it** | Chosen. Any one CA's list is then complete, so frontends need only one current list. While an active CA is down, a report of a compromised key is stored but gets a 503. |

The first version left it at that. A CA whose key is lost cannot start its sequencer, so it copied nothing, and the reserve certified a key that had been reported.
Now `set-shares` reads the keys from the other CAs' readers before a first share (`TestReserveTakesOverFromALostCA`).

## What the design missed

- A shard's backlog limits counted all streams together, so the full backlog of a lost CA refused the orders of the CA that had taken over. They are now per CA.
- A serial number is unique only within a CA, so a command sent to the wrong replica would revoke another certificate. Sequencer commands require `--ca` while several CAs are active.
- A reserve has no server, so clients must skip it in a snapshot. The trust file marks it, and must be published again at the activation.

## Results

`TestCAKeyChangeUnderLoad` follows the procedure with a reserve in SoftHSM and with killed leaders: no order fails, and the history check passes. No hardware token was tested, and the
deterministic simulation runs only one CA.

A signer that hangs, returns wrong signatures or crashes costs one change of leader and no order (`TestTokenOutagesUnderLoad`, `TestFailedSignerCostsOneChangeOfLeader`). That needed no change.

A cluster with one key, before (6d4743d2) and after (88cd72a2, which also has unrelated fixes), in alternating runs on 3 cores of a busy machine:

| Load | Server CPU per certificate before, µs | After |
|---|---|---|
| 400 new orders/s from 1,000 accounts | 2,276, 2,152, 1,878, 1,908, 2,111 | 2,229, 1,914, 1,848, 1,905, 2,208 |
| 150 renewals/s on 20,000 certificates | 6,460, 6,305, 6,810 | 6,748, 6,220, 6,624 |

No cost is visible, but the runs differ by up to 20%, so one of a few percent would be hidden. High rates were not compared.
