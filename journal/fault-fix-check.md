> This entry describes the work that ended at 6414bd3 (recorded as ea7c5f9). That code is not in the product, except for fixes that other entries describe.

# An independent check of the fixes to wrong answers

The review is model-labelled, by a model that wrote none of the code. It read the changes to existing tests, repeated the
reported faults and variants of them on the built programs, upgraded running clusters, and checked recorded histories.

## Faults found
| Fault | Fix | Rejected |
|---|---|---|
| In the last 5 minutes of an authorization an order was `ready`, but its finalization gave a null entry and an alert. | Subscribers see the expiry 10 minutes earlier. The shard's leader turns a later finalization into a failure. | A shorter lifetime in the state machine: an existing Raft log would replay to another state. An earlier `expires` alone: the status would still mislead. |
| One forged `/landmarks` made every later refresh fail, and so kept revocations from that client for good. | Once the verified checkpoint has grown, the served list replaces the previous one, with a warning. | Signing the list: it needs another format, and the draft's list is unsigned. The cost of the fix is that a CA that changes a landmark now causes a warning, not an error. |
| `mtca init --update` with its own record as the cluster file compared the file with itself. It refused nothing, and a moved node kept its generation. | That input is refused. | |
| A new shard leader reports "cannot issue" while the sequencer has the first version, although it issues. | The upgrade procedure starts with the sequencers. | |

The frontend's answers to a failed lint and for an expired certificate were right, and now have tests.

## Changes to existing tests
| Change | Verdict |
|---|---|
| Simulated orders may fail across an outage. | Too loose: a skip of one minute excused a failure. Now a deadline must be within 20 minutes. |
| No disk is replaced before all other replicas have joined. | Too loose for 5 replicas. Now only a majority of empty disks is avoided. |
| Only one clock stays wrong after the faults. | Needed, because wrong clocks now stop their nodes. Small drifts now stay too. |
| The final log may hold null, revoked and expired entries. | As strict: each needs a failed order, and a valid order still needs its entry. |
| The scrub test waits 1.5 times as long. | Needed for random intervals; it tries 100 flips instead of 40. |
| The fuzzer of http-01 exempts every response with an encoding, not only a chunked one. | Needed for gzip. |
| A revoked range outlasts its landmark; restores need an override; `--yes`; the `timestamps` check | As strict, or stricter. |
| The gate's and the pool's unit tests went with their package. | The new package has tests of the same properties; they were not compared one by one. |

## Promises
| Promise | Result | Evidence |
|---|---|---|
| The checks of `mtca-sim check` | passed | On 8 cores, with new seeds, at 200 to 1,200 orders/s, four of them with the storm mix: *random* with volumes and *leader-faults* 3 times each; *old-disks* (short) and *empty-disks* twice each. Only the upgrades tested `latency`. |
| Deliveries resume within 3 s. | **failed** | 3.12 s and 3.02 s with seed 9108 at 500 orders/s, only when the sequencer's leader can send but not receive. The election ends after about 2 s; the rest is unexplained. An earlier build had 2.54 s with the storm mix. |
| A wrong clock is noticed, stamps nothing and hands over. | passed | *wrong-clocks*, short |
| No post-dated or late certificate; no status goes back. | passed | `timestamps`; 6,000 new seeds with the narrower allowances. Outages of hours were not tested on real processes. |
| No deadlock at a first boot, a full restart or a pause of all nodes; mirrors serve without the CA. | passed | Local clusters |
| A refresh needs a current signed list, also on an empty log, without sequencers, and after a restore. | passed | A proxy that drops, cuts and replays it. A replay within 2 hours reaches a new client, as documented. |
| A majority of empty disks waits, also after another restart; a lost revocation halts the sequencer. | passed | Local clusters |
| Health, reloads, rate limits with a dead frontend, replaced machines, refused cluster files, repeated flags, look-ups, framing | passed | Local clusters |
| Data, files, flags, metrics and Go examples of the first version work. | passed | Old and new programs against each other |
| The CA issues throughout the upgrade. | passed | Five upgrades at 60 orders/s of the storm mix or 1,500 pooled ones, with no lost order. Two had leader kills and erased disks in mixed groups, and two had perspectives and a new `log.url`. The resolver, proxy and alert steps were not run. |
| A clone of an `mtctls` configuration applies its own `Time`. | **failed** | By reading: `crypto/tls` passes no clone to a callback. The caller must call `ConfigureClient` again. |
| Evidence for 739 days; a list older than 2 hours; a CAA method; a panic in a validation | not tested | Only the authors' tests |

## Left as it is
- `floor_from_checkpoint` can be replayed over `http`. It exists for CAs that offer nothing better.
- A frontend reads its system clock for a shard of the first version. It serves only while that clock is confirmed.
- A resolver that drops the probe for the root zone, instead of refusing it, makes `mtca status` fail although orders succeed.
