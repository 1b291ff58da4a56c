# The state of a shard

**Problem.** Every order is written three times on three replicas, in a storm 6,000 times a second per shard, and the
sequencer must see each finalized entry exactly once. The choices below were reasoned from the costs of Pebble (24 µs per
order and replica with ordered keys, 49 µs with random ones), not measured against each other.

| Question | Options | Choice |
|---|---|---|
| One record per order, or one per part | One record is one read, but 100 names rewrite 15 KB a hundred times. | Parts, and a cache of decoded orders, so that an order in progress needs no read. |
| Is this order ID new? | A lookup per order on every replica. | IDs ascend with time, so an ID above the highest evicted one is either cached or new. |
| Reusable authorizations | In memory, lost at a restart; or a random-key index. | The index, in ten-day tables that expire by range. Only the leader searches it. |
| "Validation started" | Always stored: 4 writes per order. | Stored after 500 ms. A faster check has no response to lose yet, so its client retries. |
| The outbox | A queue in memory, rebuilt at start. | The issuance records are keyed by sequence number, so they are the outbox and the evidence. |
| The serial number | A fourth write per order. | One span record per round. |
| When to shed | Backlog age alone refuses the second client while mirrors take 5 s per request. | Age above 5 s and at least 1,000 entries, or 100,000 entries. |
| Expiry | By the leader's clock: one forward step deletes live orders. | A stored clock that advances at most two hours per hourly command. |

**Wrong guesses.** The reuse index first had one table per day, which needs ten lookups to recognize a renewal. The expiry
timer first belonged to the leader, so a group that changed leaders hourly never deleted anything.

**What is left.** The index lookup is 20% of a leader's CPU time, nearly all cache misses in Pebble's memtable. A Bloom
filter in memory would save about 2% of the cluster's time for new names and nothing for renewals.
