# Rate limits are counted in the shards

## Problem

Two frontends [counted each subject](fixes/acme/rate-limits-lapsed.md), with their own replication. Reviews (model-labelled) found six faults:

| Fault | Cause |
|---|---|
| Frontends that could not reach each other each granted the whole limit | No majority owned a count |
| So did a restarted frontend, for its first round trips | Owners changed without agreement |
| A crash of both owners lost up to a minute | Counts were saved once a minute |
| At a limit, replacing {a,b,c} by {a,b} in its window got 429 | `replaces` lifted only the name set limit |
| Repeating a renewal's newOrder gave 3,000 orders under a limit of 300 | A renewal was exempt whether or not it was ever finalized |
| At a limit, a new account got 429 for a set of names that had been issued | Renewals were recorded by account |

The calls were also all to all: 2.6 for each renewal with 2 frontends, and 10.1 with 16.

## Where a counter is

The main load is renewals. They are exempt from the limits of the account and the domain, but not from those of the name set and of failed validations.

| Option | Extra for a renewal | Outcome |
|---|---|---|
| A majority of the frontends | 3 rounds of calls | Tried earlier: with one of two frontends stopped, the other refuses everything. It is also a second consensus protocol. |
| Every counter on the shard of its hash | A read for the name set and for each name at newOrder, a write for each validation and one at finalize | Correct, but about 5 calls and 2 commands. Rejected on paper. |
| Place orders by registered domain | None, and none for a new name's domain | One provider's domain would put all its orders on one shard. |
| Lease parts of an allowance to frontends | None | A limit of 5 cannot be divided among 16 frontends, and a crash loses or duplicates a lease. |
| **Place orders by their first name alone** | None | Chosen. |

Orders were placed by account and first name. Without the account, one shard has all orders of a name set. Its counter then changes in the finalization's own command, and
the same shard knows the name set's last certificate, whoever obtained it. One account's orders still spread over all shards.

Failed validations are rare, and every order checks them. So a failure is written to all shards, and an order reads its own. Concurrent validations must not pass the limit
either, so each holds one failure on the shard of its name. I first planned to keep holds in the leader's memory, which saves a command, but a change of leader would then
have repeated the fault of the restarted frontend. A renewal's first attempt takes no hold: there is one such order for a name set at a time, and its failure still counts.

A new order goes to its shard first, which stores a renewal at once. Otherwise it replies without a write, and the frontend applies the demands on the other shards and asks
again. Asking those first would save that call for new names, but charge and refund every renewal.

The first version lost the counts of the name sets that an added shard moves. For one period after that shard's first order, such an event now applies to its earlier shard too.
Moving the counters instead would need the names, and they are only hashes. The other counters are divided among the account shards, whose number is fixed.

## Charge first, without a second phase

A demand on another shard precedes the event's own command, and is refunded if the event does not occur. A crash between the two thus counts one event too many, and never
one too few. A hold and a settlement would be exact, at two commands instead of one. A receipt makes a repeated charge count once. If two frontends finalize one order, the
receipt [lists both](fixes/acme/rejected-finalizations-used-an-allowance.md), since either may rely on it. The remaining inexactness: a request can get 429 while another has the last event of an allowance and then fails.
To keep that rare, an event with several other shards checks all of them before it charges any.

A frontend had one call in progress for each shard, and sent what arrived meanwhile in the next; it now has [up to 8](order-calls.md). A provider's account or domain therefore costs its shard a few commands for
each frontend and round trip, and under 2 µs for each record that an event changes.

## No loop is free, and no due replacement is refused

These two conflict for a replacement whose validation keeps failing: it is due each time. Some bound on attempts is unavoidable.

| Option | Outcome |
|---|---|
| Return the open order, as Boulder does | A client that deactivates an authorization or fails its CAA check gets a new order each time, so the loop stays free. |
| Charge every renewal to the account, and refund it at finalize | Two commands on another shard for each renewal, and a provider's concurrent renewals would exceed 300. |
| **Charge an exempt order to a small counter of its own purpose, and refund it at finalize** | Chosen. Both happen in the order's own commands. |

When that counter is full, the order only loses its exemption. Names of another account are also charged to one counter for the whole account, since the log lists millions
of name sets that anyone could order three times each.

A revocation makes a certificate due, and a subscriber can revoke at will. Such a replacement therefore meets the limits at finalize first. If one would reject it, it passes,
and its record says so, which ends the [loop](fixes/revocation/revocation-loop-passed-limits.md), now also with changing names. That alone would reject the replacement after the operator's second revocation in a row, so a
revocation now records whether the operator made it. Such a replacement always passes.

A later review (model-labelled) still found a loop: replace a revoked certificate with new names, renew those, and revoke the renewal, whose record has no such mark.
On a cluster with a domain limit of 2, all 25 rounds passed. Passing the mark on to renewals would withhold the exemption from a site for good, and a second allowance for
each domain would refuse due replacements. So names that passed by a revocation are no precedent. Their client sends `replaces`, and is exempt again in its window.

The same review found five smaller faults, and each now has a test:

| Fault | Cause |
|---|---|
| Revoking and replacing with a new domain each time was free of `orders_per_account` | The finalization met only the limits of certificates. It is now charged to the account too. |
| A resumed finalization failed at a limit that its own first attempt had reached | The check before charges on several shards ignored receipts |
| After the operator blocked a key, a replacement for another certificate with that key got 429 | The key scan did not record who had asked for it |
| After an upgrade or an added shard, replacing a revoked certificate counted against its domain | Only an order without an exemption asked the former shards for a precedent |
| An added shard allowed 5 more failed validations | It had the failures only from its start. For one period, an account shard is now checked too. |

## A dead shard

A counter has one owner, and a frontend cannot tell a dead shard from one that serves the other side of a partition. It must either refuse the events of that counter,
which would stop 1 in N new orders for each of its counters, or count elsewhere. No design avoids that choice. Another shard counts against a second allowance, so a subject can get twice its
limit during an outage. Counters on a quorum of shards would close that from 3 shards, for a read and a write on two shards in every event, renewals included.

The same argument makes it a limit that an order which avoids its shard validates its names again. Only the silent shard knows whether the earlier authorization was
deactivated, so reusing a copy could certify a name after its account gave it up. Copying each deactivation to all shards would make it wait for every shard, and
copying each authorization would multiply the writes of all orders. RFC 8555 requires no reuse, and the cost is one validation.

## Storage

A counter is 16 bytes under a key that starts with its expiry, and all unexpired ones are in memory. So no command reads the disk, writes are nearly sequential, and expiry is
one range delete an hour. The earlier table had a fixed size and evicted the earliest expiry. In a storm that would be the failed validations, whose period is shortest.
The size now follows the rate: a certificate leaves one counter for 4.8 hours.
`BenchmarkTable` has the 5 million that a storm of 40 million leaves on each of 8 shards: 45 bytes each, 1.6 µs to add one, and 1.7 s to load all at a start. Loading took
3.8 s while it inserted in the order of the keys.

## The upgrade drops the frontends' counts

The file `rate-limits` has only hashes of subjects, from which the shard of a name set cannot be found, so each frontend would have to send its counts to all shards.
Dropping them is safe. An empty counter rejects nothing, so no subscriber is harmed. Each subject gains at most one burst, once, at a time that the operator chooses. That
is what 72de1a0 gave after the loss of two frontends' disks. What must carry over is which orders are renewals, and that is in the shards. For 12 days a shard reports that it has
orders that were placed by account, and frontends ask it about a name that its new shard does not know.

## Cost

`mtca-sim load --dev` for 15 s, with the generator and all nodes on 3 cores of a busy machine, before and after this change alone, in 3 alternating runs. Renewals are
`--storm-mix --renewal-fraction 1`. Both programs had a counter of calls added. Figures are per certificate, and calls and commands are medians. At these rates fixed costs dominate.

| Workload, frontends x shards | CPU before, µs | CPU after, µs | Quota calls | Shard calls | Commands |
|---|---|---|---|---|---|
| Renewals, 2 x 2, 300/s | 5,937, 5,716, 5,888 | 6,374, 6,437, 6,219 | 5.7 -> 0 | 11.9 -> 11.9 | 4.2 -> 4.3 |
| The same with a fixed RPC linger of 2 ms | 5,736, 5,681, 5,459 | 5,739, 5,896, 5,741 | 5.6 -> 0 | 11.7 -> 12.0 | 4.2 -> 4.3 |
| Renewals, 8 x 4, 200/s | 10,010, 10,537, 10,353 | 9,353, 10,328, 10,014 | 12.2 -> 0 | 12.9 -> 13.4 | 4.3 -> 4.6 |
| Renewals, 16 x 8, 120/s | 19,597, 19,393, 21,770 | 18,553, 18,584, 21,266 | 20.4 -> 0 | 16.9 -> 17.2 | 4.4 -> 5.0 |
| Pooled new orders, 2 x 2, 700/s | 2,191, 2,189, 2,216 | 2,252, 2,276, 2,242 | 4.8 -> 0 | 6.4 -> 7.6 | 3.0 -> 3.3 |

Quota calls include those of a frontend to itself. I expected a gain at every size, and there is one only in a wide cluster, where the frontends' share fell by 21%.

- At 2 x 2 all roles became dearer, even those that did not change. The RPC linger follows a process's rate of records, so removing calls made the others' frames smaller.
  With a fixed linger, 3% remains, mostly a renewal's three further Pebble writes on each replica.
- The added calls and commands among renewals belong to the mix's failing orders, which write to every shard. Sending a failure only to the shard of its name, and to all only
  when the limit is reached, would remove most of them. It would lose the counts below the limit whenever that shard changes, and was not built.
- A new name waits for up to three more commits: the account, the hold and the domain. The median of pooled new orders rose from 0.36 to 0.45 s, and their p99 from 0.52 to 0.61 s.
  The median of renewals did not change.
