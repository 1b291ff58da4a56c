# Calls between nodes, and rate limits

## Batching

**Problem.** Between small virtual machines a call by itself costs 240 to 490 µs of CPU, and an order needs five.

Calls share frames on one gRPC stream per pair of nodes. The interval between frames grows with the process's own call
rate, 0.5 µs for each call per second up to 10 ms, so the ordinary load of 70 orders/s waits for nothing. A fixed interval
was rejected on paper: 2 ms costs about one verify unit per certificate at 10,000/s, and 10 ms adds 0.1 s to an order on
an idle cluster. All RPC code is about 5% of a frontend's profile.

A paused or cut-off peer must be left within the 3 s allowed for a failover. gRPC's keepalive has a minimum of 10 s, so a
session probes after 200 ms of silence and fails after 1.2 s. It counts bytes, not frames, so a large frame on a slow link
is not silence, and it counts its own checks, not time, so a pause of the own process fails nothing.

## Rate limits

The choice below [let limits lapse](fixes/acme/rate-limits-lapsed.md), and the CA now asks the owner.

**Problem.** A limit must hold across all frontends without adding a call to newOrder. These options were costed, not built:

| Option | Cost | Fault |
|---|---|---|
| Count on each frontend | none | The limit is multiplied by the number of frontends. |
| Ask the subject's owner | 3 calls and their linger per order | An unreachable owner stalls orders. |
| Send every count to all frontends | grows with the square of their number | |
| **Send the count to the owner, which announces a reached limit** | 3 one-way records | Concurrent requests can pass the limit by those in flight. |

With 24 frontends at 2,000 certificates/s each, those records make about 2,000 frames/s per frontend in each direction, two
records to a frame, which is more frames than all calls to the shards (calculated from the linger time, not measured). Beyond 100
charges/s a frontend now sends lists, at most 250 a second to all peers together.

A check is one atomic load while no subject is at its limit. The first version charged renewals and exempted them only
from the check, so a subscriber with many renewals could never add a name; the shard now marks renewals.
