# A mirror's durable state and recovery

## Problem
A mirror must never cosign what it has not stored, nor anything smaller than or different from what it cosigned
before: after a crash, a full disk, a failed fsync, a flipped bit, or a restart on an old disk. Each round writes its
state twice, and the CA waits for both writes.

## Options for the state file
| Option | Cost of one write | On a full disk |
|---|---|---|
| Temporary file and rename | 2 fsyncs (file, directory) | Fails, so a restart cannot make its state durable again |
| A Pebble database | 1 fsync, and a second storage engine for two values | Fails |
| **Two slots, overwritten alternately** | 1 fsync | Needs no new blocks once both slots exist |

These are counts, not timings; only the slots were built. A corrupt newest slot silently gives the previous state.
That is acceptable only because it equals an old disk, which the floor must handle anyway. For the same reason the file
is read once per process: a first draft read it again when it replaced a corrupt store, after the floor had been
passed, which would have been an unguarded rollback.

## Failed writes
The first plan was to close the store, truncate it to the cosigned size and have the CA upload again, because data
whose fsync failed stays readable from the page cache. The tile store keeps unsealed entries in memory and can write
them to new files, so the mirror only stops signing and retries that every second. Start-up takes the same path.

## Tickets
The ticket key is never stored. With a stored key, a mirror on an old disk could be locked onto branch A and then shown
its own ticket for branch B. `TestTicketExpiresAtRestart` is that schedule.

## Limits without authentication
Anyone can call every endpoint, so a plain limit lets anyone stall the CA.

- A semaphore on uploads would be filled by idle connections. A new upload instead interrupts the least productive one.
- One token bucket for `sign-subtree` would be drained by anyone, and buckets by address fail behind a proxy. The two
  subtrees of a batch end at the tree size or at one of its binary prefixes, so those are exempt and signed once each.

## What the tests found
- A fault at each disk operation, followed by a power loss: when the first attempt to create a log's directory failed at
  its parent's fsync, the retry skipped that fsync, and the whole directory vanished after a cosignature.
- A mirror that answers 202 with a next entry beyond the upload made the uploader spin: 30,268 requests in a simulated
  minute. Progress now counts only up to `upload_end`.
- Sunlight serves reads under another prefix, so its submission prefix would have looked like "no checkpoint yet" to a
  new leader. Hence `monitoring_url`. Sunlight and cactus needed no change to the protocol code.

Five mutations each turn a test red: no fsync of entries, no fsync of the state, no floor comparison, unauthenticated
tickets, and no rewrite after a failure.
