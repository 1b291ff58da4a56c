> This entry describes the work that ended at 6414bd3 (recorded as ea7c5f9). The product has the diversion of orders and the [relay](unreachable-shard.md) in a later form, and serves renewal information from [summaries](renewal-summaries.md).

# Failures that stay local

**Problem.** With one of two shards dead, 75% of new orders stopped: half by their account, and half of the rest because the
hash of the order chose the dead shard. Each such request held its slot for 5.5 s, so under load nearly all stopped. A frontend
that was cut off from one shard stayed ready, and 31% of orders missed 10 s. Renewal information read the sequencer's leader.

## When a group counts as failed

A route measures the time since all members of a group first failed a request without an answer in between. Any answer ends
the outage, so a group that is only slow never counts as failed. A failing route is probed five times a second; a working one
costs nothing.

| Outage | Effect | Why this long |
|---|---|---|
| 0.5 s | New orders go to other shards. Other frontends are asked to relay. | A wrong guess costs one validation that could have been reused, so it can be shorter than an election. |
| 5 s | Requests fail after one pass over the members. | Many clients abort on their first 503, and a handover may take 5 s. |

A plain timeout for newOrder before trying another shard was rejected on paper: an overloaded shard would then get each order
and so would its neighbor, which doubles the load when it is highest.

An order with `replaces` cannot move. RFC 9773 requires the field in the response, the mark that makes a replacement unique
is on the old certificate's shard, and the field lifts a rate limit. It gets the quick 503.

## A frontend that is cut off

It cannot tell a dead shard from its own broken link, so it asks up to three other frontends to probe the group. These options
were costed, not built, except the last:

| Option | Fault |
|---|---|
| Only report not ready | Clients without a health-checking load balancer, and open connections, keep failing. |
| Stop listening | Orders in progress lose their connection. Two frontends with different broken links both stop. |
| Answer 503 and close | Each affected order waits 2 to 5 s per attempt, and may return to the same address. |
| **Relay through the frontend that answered, report not ready, close 1 connection in 16** | One more hop for that group while it lasts. |

Only a frontend whose relay reaches more groups than itself reports not ready, so the best-connected one always stays. Closing every
connection would charge a client that returns to the same frontend a handshake per request, which is as much as a whole order.

## Renewal information

The first idea was to use the location that the reader already returned, and ask only the shard. But the window follows from
the entry's validity and the revocation status, and a reader has both. So the answer now takes one call instead of three, and
survives the loss of any shard.
