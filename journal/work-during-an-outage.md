# Orders during an outage of the log

Unless a line says otherwise, the runs are single ones of the renewal storm, with the servers on 2 pinned cores of a busy 32-core machine with IFMA.

## Problem

A shard refused new orders once 1,000 entries had waited for 5 s. The frontends then spent the outage on refusals, so at 80% of the capacity an outage of T seconds
left 4T of work. certbot exits at its first 503, and returns in 12 hours. Yet validation and finalization need neither the sequencer nor the mirrors.

## The bound

| Option | Verdict |
|---|---|
| A count alone: 3 million, a minute of 50,000/s | At a lower rate it accepts orders for an hour. Their clients are gone after 90 s, and their entries delay the orders after the outage. |
| An age alone | An ordinary load would be refused although its backlog costs nothing, and a new leader does not know the age. |
| **3 million, or 75 s and 10,000** | 75 s is below certbot's 90 s. A change of leader restarts the age, which the count covers. |

The entries were on disk already. Frontends learn of the backlog from their probes of each shard, four a second, so no reply grew, and a full backlog is refused before the JWS is parsed.

Two other limits ended orders during an outage of the sequencer. A reader's status of the replaced certificate expired after 10 s; a replacement now uses a stale one. A frontend's list of
blocked keys expires after 20 s. I first let the steps of an order accept 90 s, which weakened a promise and was [taken back](blocked-keys-during-an-outage.md).

## When a waiting client should return

After the outage each waiting order needs a poll and a download, which by my estimate from profiles are 23% of its cost. 30 s at 80% leave 5.5 s of work, and the 20% that is spare gives 5.6 s in 28 s.
So the downloads must be spread evenly over the whole time that is allowed, and nothing else may be wasted.

| Rule | Verdict |
|---|---|
| Hold every poll, `Retry-After: 1` | Not run. The whole backlog returns within 5.5 s. |
| The order's own wait, doubling | Not run. It has about twice the polls, and the youngest orders all return in the first seconds. |
| Half of the stall to all of it, at most 12 to 24 s | Two thirds return in the first 12 s. |
| **1.25 to 1.5 times the stall, at most 20 to 24 s** | Nearly all have the same period, so they return at the rate at which they arrived. |

The finalization itself is still held for 4.5 s. Otherwise the orders of the 1 to 3 s between the end of a fault and the first certification would be postponed by 20 s.
certbot ignores `Retry-After` and polls every second, so a poll that comes early is held. A table of 2 MiB on each frontend recognizes it; the `User-Agent` would cover only the clients that I know.

Closing a waiting client's connection was rejected, because its poll would then need a handshake. It is merely evictable after 2 s.

### Short outages

That rule was tuned on one outage of 30 s, and was wrong for shorter ones. On separate machines at 1,800 renewals/s, a cut of 3 mirrors for 10 s stalled the log for 15 s. Orders then finished up to 17 s after its
return, on frontends with CPU time to spare, and 1,865 exceeded the clients' timeout of 30 s.

| Rule, on paper unless chosen | Result |
|---|---|
| Postpone only while requests wait at the gate | Polls then take all spare CPU time, and an unlucky order gets 20 s in any outage. |
| Postpone from a later stall, by a fixed delay | All waiting orders poll within 5.5 s of that moment, and return as one wave of 3 times the arrival rate. |
| **Hold up to a number of polls for each CPU; give the others a fixed second in a period of 6, 12 or 24 s** | The order's ID selects that second, so the polls are even by construction. At 400 orders/s for each CPU, all of a stall of 10 s are held. |

A held request used to wait at the shard, in three calls of up to 2 s. During a stall it now waits at the frontend, until a probe shows progress, which adds up to 250 ms.

## Results

These are of the rule with 1.25 to 1.5 times the stall.

`mirror-backlog`, 30 s without a quorum:

| Version | Orders/s | Refused requests | Backlog gone after | Later orders within 10 s |
|---|---|---|---|---|
| The bound, and `Retry-After` up to 12 to 24 s | 404, of 503 | 38, perhaps of the generator's probes, which then still counted | 26.8 s | 99.2% |
| Also a wait of 4 s before a refusal, after other work had halved the cost of an order | 926, of 1,164 | 10,152 | 28.4 s | 89.2% |
| Also the four changes below | 928 | 251 | 27.1 s | 98.8% |
| Also the oldest request first, in a slower phase of the machine (2,385 µs a certificate instead of 2,137) | 928 | 18,427 | 26.8 s | 86.7% |

The last two rows had a fixed rate, at a load average of about 40. They show how little margin the arithmetic above leaves: a machine that is 10% slower has half of the spare capacity.
certbot obtained its certificate in every run. After 130 s without a quorum at 900 orders/s, refusals began at 75 s, the frontends' and shards' memory was flat from then on, and the full rate returned within 8 s.

I had expected the first result to carry over. But most of the saving was in signatures and storage, and less in polls, downloads and handshakes. At "80%" the cores were 90 to 97% busy,
because batches shrink with the load. During the outage pooled HTTP/1.1 clients need a new connection for each order, 200 more handshakes a second, and the shards went from 0.29 to 0.44 cores.
The four changes were not measured separately:

- The narrow range of `Retry-After`.
- A shard built a run of 1 MB five times a second, only to have it rejected. It now retries with 16 KB.
- The frontend keeps the entry that it proposed, so the download after a poll needs no shard.
- One refusal shortened the wait of all requests to 2 s, which caused the next thousand. That now takes a queue's length of refusals.

The remaining 251 refusals came while the queue held only a second of work. Fair turns put the whole wait on the largest account. In a burst, a request that has waited for 2 s now goes next
(`TestLargestAccountDoesNotBearTheWholeWaitOfABurst`: 2,135 refusals before, none after).

A long queue at all times was worse. In the model of the gate's tests, 53% of the orders after 10 s without a shard were on time, against 83% with a short queue and 78% with one that shortens itself.

## What remains

No work is possible while no shard or no frontend responds, so such an outage still takes four times its length to drain at 80%. Only spare capacity changes that.

## A failover at the end of a hold

Each of three runs of `scripts/faults/storm.txt` had two refusals, and the first was a challenge's 503 after 5.6 s. A slow check is held for 4.5 s, and the write that then confirms its start had one second, less than a failover.
That start had been stored after 0.5 s already, so the request now responds with that state (`TestSlowChallengeIsProcessingIfItsShardFailsAtTheEndOfTheLongPoll`). Only the request that began the check does, because for a later one that state could be outdated.

## The held polls on a quiet machine

[Performance](earlier-figures.md#one-machine) has the runs. After a pause of the sequencers for 15 s the backlog is gone in 14 to 17 s. In the storm's cut of 10 s at 400 orders/s, the slowest order took 18 s and none timed out.
The earlier rule, on a busy machine at 500/s, had 2,073 orders beyond 15 s. `mirror-backlog` still has no margin: two runs at 420 orders/s had 99.99%, those at 630 and 670 had 99.5 and 98.8%, and one at 880 refused requests.
I did not alternate it with the earlier rule, so the held polls' share in that is unknown.
