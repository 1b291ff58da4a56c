# The audit trail with several CAs, incidents and repeatable requests

**Problem.** A model-labelled review of [the port](audit-trail-port.md), which predates several CAs, incidents and paused names. Each section is one decision.

## Changes of an account

Each change leaves a record of up to 3.3 KB for two years, and changes have no rate limit. One client with 1,000 changes a second would write 285 GB a day.

| Option | Result |
|---|---|
| 429 after 100 changes (the port) | It breaks a client that the last release served. |
| Record all | One account fills a shard's disk. |
| Use only the budgets of rejected requests | A flood of bad requests from anywhere hides everybody's key changes. |
| **100 for each account, then those budgets, then only a count** | Every change succeeds. Hiding one takes over 100 recorded changes, and the count names the client's network. |

The review found the same hole in revocations: each repeated request for a revoked certificate stored all of its names. Those records now need the budgets too. The first request, and each one's effect, are always recorded.

## Two commits for each revocation

The sequencer revokes and a shard records, so no single commit has both. With only the later record, a crash leaves a revocation whose requester is unknown. With only the earlier one, the trail cannot tell a
revocation from a failed attempt. Both stay, but the second now overlaps the wait for a reader, so a request waits for one more commit instead of two. That latency was not measured.

## Serial numbers

Two CAs both have 1/42, and `--serial` would have followed either one's order. A record has the CA's index, in one byte, and the command prints its ID. The index keys stay the same, because a collision costs one block.

| The certificates of an incident as | Result |
|---|---|
| The range from the first to the last | `--serial` reports the revocation of certificates that are valid. |
| The request's JSON | Cut off at 64 KiB, and not searchable. |
| Lists of serial numbers | 9 bytes each in four records that never expire: 360 MB for 10 million. |
| **The incident's own blocks, indexed by their start** | Exact, and at most 128 KiB for each million entries of the log: about 20 MB for 10 million among 40. Blocks of up to 1,000 are lists, for reading. |

## Cost

The port measured 33 µs for three replicas, in runs that differed by 30. In a profile of `BenchmarkOrders`, the trail's functions take about 10 µs for three replicas: 3.6 at the validation, 2.3 at the
certification, 2.0 to delete the evidence key, and the rest at the order's creation. That excludes the flush. `BenchmarkStorm` includes it, for one replica. µs per renewal, alternately, on 2 cores of a busy machine:

| Variant | Runs | Mean |
|---|---|---|
| As it is | 62.9, 54.1, 46.1 | 54.4 |
| Without the evidence keys, which loses the evidence of unused validations | 61.3, 47.0, 48.7 | 52.4 |
| Without the records of orders | 58.2, 45.4, 44.4 | 49.3 |

So the whole trail is about 5 µs per replica, or under 1% of a renewal, and its largest removable part is within the noise. It was left as it is. The same comparison with `BenchmarkOrders` gave nothing:
its 20,000 orders a second saturate 2 cores, and 4 of 12 runs failed, in all three variants.

## Tests

`TestPopulationEqualsRealIssuance` omitted every record that a node sends, which would have hidden a rejected request. It now omits only starts, stops and CRLs, which no generator of stored data has.
