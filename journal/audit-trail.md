> This entry describes the work that ended at 6414bd3 (recorded as ea7c5f9). [audit-trail-port.md](audit-trail-port.md) says what the product has of it.

# The audit trail

**Problem.** A failed validation, a rejected name and a revocation left no record, and an issuance record could be found only by serial
number. The Baseline Requirements, Section 5.4.1, demand all of them for two years. They must survive the loss of a machine, be found by
four keys in under a second among 10 million orders, and cost about 20 µs per certificate. Figures are from an 8-core AMD EPYC virtual machine.

**Roofline.** An order has about 100 bytes that do not compress: its ID (12 of 16), the account (10), the key's hash (32), the name, two addresses.
Three replicas must each encode about 300 bytes, copy them twice and compress them, an estimated 2 µs each.

## Where the records live

Only the last option was built. The costs of the others are estimates from [shard-storage.md](shard-storage.md), where a key costs about
1.3 µs per replica to flush, and a shard's share of a request about 30 µs.

| Option | Verdict |
|---|---|
| Files on each frontend | Not durable before the answer without an fsync per request, and lost with the machine. |
| A command per event | Three more commands per order: about 90 µs. |
| A key per record and per index entry | 3 records and 9 entries on 3 replicas: about 45 µs, and the random keys would be compacted for two years. |
| The leader alone derives segments from finished orders | A third of the work, but the orders of the last day would have no index, and in a storm those are the 10 million. |
| Segment files beside the database | They need their own fsync order, snapshot transfer, repair and backup. |
| **Pages and a hash index inside the state database** | One ascending key per Raft entry. Snapshots, new replicas, scrubbing and the backup needed no change. |

A record repeats its account, order and names. Joining by order ID would save an estimated 60 bytes, but each order of a name or account would
then need a second search. The record of an issuance is written at the certification, from the issuance record, so the finalize request needs none of its own.

The index has 4 bytes per entry, and points to a block of 16 KiB. Order IDs and serial numbers ascend, so their keys are prefixes that
neighbors share, and only names and accounts take space. A closing segment is sorted only into 1,024 buckets. A query reads one bucket per segment, so
its time grows with the trail: 10 million orders are about 100 segments. Two years at 70 orders/s would be 44,000, which was not measured.

## Equal replicas

Cursors and the archive refer to blocks, so all replicas must cut the same segments. A replica of the first version derives nothing, and would
be behind by its share of the upgrade for good. The trail therefore starts with a command, which the leader proposes once no replica answers
that it does not know it. A new shard's leader holds its first proposals for that round trip. Two later findings have the same cause:

- An earlier version drops the client's address when it stores an issuance, so all replicas drop it until the trail has started.
- Raft may drop the start during a handover, so it precedes every proposal until it is applied.

A rolling upgrade from 58bd425 under load, shards before frontends, failed none of 880 orders. The last 638 had records, and the export had the same size after each of three changes of leader.

## Results

Two clusters side by side, one with a build that never starts the trail, under `mtca-sim load --dev --dev-flag=--shards=1 --rate 1200 --duration 120s --warm-up 10s`,
without the optimization profile. µs per certificate:

| | Shard | All nodes |
|---|---|---|
| Without | 251, 254, 257 | 1,038, 1,045, 1,085 |
| With | 260, 262, 272 | 1,044, 1,049, 1,096 |

An earlier comparison against the commit before, with two shards at 800/s for 40 s, gave 410, 404, 436 against 436, 428, 471 for the shards, and 1.1 to 2.1% in all. A replica flushes about
once in such a run, so the larger buffer can move a whole flush into it; that is a guess. The frontends did not differ in either. `BenchmarkOrders`, alternately, was too noisy: 98, 95, 102 against 119,
120, 105 for the first version of the trail, and 115, 99, 120 against 130, 115, 104 for the last. Its profiles put 2.8 µs in `Append`, 1.5 in reading the issuances again, and about 5 in compression, writes and compaction.

`docs/performance.md` of that commit has the queries and the sizes.

## Refusals

A refusal changes no state, so it is a command of its own, and anybody can cause one. Token buckets in bytes, per network and per node, bound the disk. Beyond them
only counts are kept. Account updates used to overwrite one record and now each leave one, so they got a limit too.

**What failed.**

- Each refusal first waited for its record. A request with deeply nested JSON then kept its goroutine's stack meanwhile, and was also parsed a second time for its names. A frontend
  reached 1.09 GB in the test for bounded memory. Malformed and unauthenticated requests no longer wait.
- The issuance's names first came from the order, which after a stall is a disk read on the loop. They now come from the entry.
- The record of a revocation assumed an issuance record, which a restored shard may lack.

## The operator's name

The server could take the user from the owner of the loopback socket. That works only on Linux and shows `root` or the service's user after `sudo`, so the command reports
the name, and the manual says that the token's holder can forge it. An admin command does not wait for a shard without limit, because `override-floor` is needed exactly when none answers.
