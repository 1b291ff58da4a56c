# The promises of the third release

A model-labelled check, by a model that wrote none of the code. **No run lost acknowledged data within the fault model, forked a log or gave a wrong result. Several promises on time and throughput are broken.**
A known issue counts as a broken promise. The last product commit is 25f7dc5b; each run names the commit that it used, and `make test` ran only on 8fba403a. All ran on 2 to 6 cores of a busy machine, so their times are no benchmark.

## Results

"Suite" means that the only evidence is the authors' tests, which passed in `make test`. The other names are [runs](#runs).

| Promise | Result | Evidence |
|---|---|---|
| A received certificate is in a checkpoint with 3 of 5 cosignatures, and those mirrors store its leaf | Held | Lifecycle, mixed, outages |
| No two signed checkpoints conflict, and each extends the earlier ones | Held | Lifecycle, mixed, outages; reproductions of rollbacks without the archive |
| Nothing is issued without 3 mirrors, or without a leaf | Held | Mixed |
| A client with a landmark up to 30 days old verifies every unexpired certificate | Held | Suite for the 30 days; mixed and lifecycle for both forms and for refreshes |
| While healthy, 99% of orders take at most 10 s | Held | 100% of 21,954 at 900/s, about 80% of the capacity, for 25 s (a5a88d78) |
| The same around faults at peak load; no order is rejected around an outage of the log | **Broken** | [Known issues](../docs/known-issues.md), and the [backlog scenarios](../docs/performance.md#faults-under-load) |
| A slow mirror delays no order | **Broken** | Known issue: the p99 exceeds 2 s. Memory is flat. |
| A running frontend responds within 6 s | **Broken** | Known issue. Lifecycle saw 6.8 to 8.0 s, with the generator up to 2 s late. |
| 85% of the capacity under overload; one account cannot starve the others | **Broken** | Known issues |
| Storms of 50,000/s, 40 million certificates, proofs at 10 billion leaves, greedy addresses | Not tested here; the storm is broken in its own run | See [performance.md](../docs/performance.md) and [the storm](renewal-storm.md). |
| A group with old or empty disks returns from its archive, in the same log and without a command | Held | Lifecycle, mixed; also directly after an upgrade |
| The archive becomes complete again after it was killed, paused, unwritable, old or empty | Held | Lifecycle, mixed. Suite for a corrupt archive and for a bucket. |
| With a quorum left, issuance resumes within 10 s of a second fault, and uses no log number | Held | Outages |
| `recover` keeps what mirrors and readers store, and a returning reader's revocations are repeated | Held | Reproductions; recovery |
| Groups grow to 5 voters and back, and a second CA key takes over, without a loss | Held | Lifecycle. Suite for a retirement and a lost key. |
| No account, order, key change or deactivation is lost or undone; an order has one leaf; a download never changes; no nonce is accepted twice | Held | Lifecycle, mixed |
| No name is certified without validation and CAA, and no blocked key or account key is | Held | Mixed; reproductions, also with the public configuration |
| Revocations, ranges and incidents reach CRLs and snapshots, and revoke nothing else | Held | Lifecycle, mixed, recovery |
| Each call to a shard that is down fails within 1 s | Held since 9d2c8b7d | [The one bug](#the-one-bug) |
| Corruption gives an error and a repair; pruning and offloading lose nothing; a wrong clock deletes nothing early | Held | Reproductions, suite |
| The verifier, snapshots, the monitor, `mtca request` and `mtctls` | Held | Reproductions, suite |
| Rate limits, rules, paused names, the audit trail, stock clients, software tokens, the status page | Held | Suite; reproductions for rate limits and the status |
| Data of 58bd425 and 72de1a0 opens whole, and their clients and example programs work | Held | Upgrade |
| `make run` and `make test` work from a fresh clone on 2 cores; a release archive and a build issue outside the checkout | Held | Fresh clone |
| `mtca dev` always starts | **Broken** | Known issue. No run here reproduced it. |
| Sunlight and Tessera as real mirrors, a hardware token, a cloud bucket, arm64 and macOS | Not tested | |

Three outcomes are documented limits, and stay: a group of 3 with a dead and a restarted replica waits; `keyCompromise` from the account blocks no key; and renewals wait for a shard that is down.

## Runs

The scripts of these runs are not in the repository.

| Run | Commit | What it did | Result |
|---|---|---|---|
| Lifecycle | below | Renews an aged population of 250,000 at 700/s, which is 64% of the 1,090/s that its 4 cores delivered with the generator. Meanwhile two groups grow to 5 and shrink, a second CA takes over, three incidents run, the archive is paused and erased, and 6, 19 and 16 nodes get old or empty disks at once. A separate client compares its certificates, revocations, deactivations and blocked keys with snapshots and CRLs. | No violation. `mtca-sim check` fails only `latency`, because the history does not record these faults. |
| Mixed | 99ded51a, 9d2c8b7d, 25f7dc5b | Its own ACME client and verifier record every request while two injectors draw from 33 kinds of fault, rollbacks of groups among them. The log moves once. | 216,444, 219,310 and 105,785 requests; 83, 82 and 40 faults. Only [documented behavior](#what-the-checker-reported) was reported. |
| Reproductions | c9682cc0 | The 144 scripts of the first release's bugs. Those with a restore now erase the archive too, and use `recover`; those with pruning also advance the monotonic clock. | 142 hold; the others are the first two limits above. 28 on ACME also hold on 9d2c8b7d, and 22 on durability on 25f7dc5b. |
| Outages | a5a88d78, c9682cc0 | A dead node or site, and then a second fault, at 10 orders/s | 65 of 67, with gaps of up to 9.7 s; then 15 of 15, with up to 5.6 s |
| Recovery | a5a88d78, 9d2c8b7d | Only an absent reader has an incident's set, a range and single revocations. Separately, a shard, the sequencer and the archive are rolled back together. | Every revocation returns. The incident's name and window return only from a reader that takes part in `recover`. |
| Upgrade | 99ded51a, 25f7dc5b | 60 certificates for each release, with revocations, a key change and an open order; then the changelog's steps, and the loss of all replicas and readers. The earlier programs run after each step. | No violation from 58bd425 through 72de1a0 on both commits, nor directly from either on the first |
| Fresh clone | 8fba403a, 33896132 | `make run`, the README's certbot command and `make test` on 2 cores, with warm Go caches. Then `make dist`, and a build from a `file://` URL. | All pass. `make test` took 54 minutes. |

| Lifecycle on | Certificates checked | Orders that failed | p99, s | Within 10 s |
|---|---|---|---|---|
| 9521940d | 163,425 | not recorded | 14 to 25, by minute | 86% |
| 9d2c8b7d | 195,460 | **38** | **91** | 73% |
| 9d2c8b7d, same seed | 149,338 | 0 | 22 | 86% |
| 25f7dc5b | 138,662 | 0 | 20 | 88% |

The slow run is not explained. Its return to 3 voters took 50 s instead of under 1 s, and other jobs loaded the machine. The commit also had compaction options that were [reverted](long-running-shards.md) afterwards.

The two failed outage scenarios, `reader+roll_all` and `sequencer_replica+fail_sequencer_writes`, lost no order, but delivered only 5 to 6 orders/s in their last 15 s. Seven clusters and a compiler
shared 6 cores then, and the other scenarios ranged from 7 to 15/s. With 3 clusters on 4 cores all ranged from 8.1 to 9.4/s. That points to the CPU, but no run without a fault confirmed it.

Some ported scripts expect another outcome. Those that continued a log after a restore now expect the next log. In one, a certificate's download after the loss of its batch record now gets the
documented 404, so the script downloads it first. The ports were not checked independently.

### What the checker reported

Its limits are those of the first release. The cases that were examined are all within the manual:

- A reader that was cut off gave renewal information without a revocation for up to 7.6 s; the limit is 10 s.
- A frontend that was cut off accepted a blocked account key for 4.2 s; the limit is 20 s. No certificate resulted.
- An order on another shard did not reuse an authorization, during or after an outage of a shard.
- Two orders became invalid during their finalization: one account was deactivated, and one key became an account's.
- The retry of a key change that had taken effect got 200, although its signer was the replaced key.

## Reading

It covered incidents, `recover`, the archiver and its replay, the shard's rollback check, the write buffer and the paths for several CAs, and found no fault there. For the restructuring, a script paired each function
of a5a88d78 with one of 9521940d, and printed those whose tokens differ in more than their names. None had another order of writes, a dropped lock or a dropped check. Two swapped variables of one type could escape that method.

### The one bug

d1290a7e let the requests of an account share a read, but not its failure. While the account's shard was down, they failed one at a time, 0.9 s apart: of 20 concurrent requests, 15 took 5.5 s instead of 0.9 s.
Reading the diff found it, and no history had reported it. After 9d2c8b7d all 20 take 0.9 s, with the shard killed or paused.

## Seeds and mutations

These were run by the code's authors. Each 100,000 has 95,000 standard, 3,000 archive, 1,000 recovery and 1,000 aging seeds.

| Commit | Run | Result |
|---|---|---|
| c9682cc0 | 100,000 new seeds | One failed, from [a wrong expectation](fixes/tests/shard-behind-a-halted-sequencer.md) |
| 99ded51a | 100,000 others | One failed, from [a bug](fixes/recovery/batch-record-of-a-lost-history.md), which f02d63f6 fixes. That fix came after the independent check. |
| f02d63f6 | 5,000 further standard seeds, and the same 3,000 archive seeds | All passed |
| 99ded51a | All mutations | All were detected. Six first failed to build, because files of the build cache were deleted meanwhile, and were run again. |
