# Landmark-relative downloads beside a storm

## Problem
With every subscriber fetching its small form, issuance had a p99 of 2.49 s at 50,000/s, and 4 of 30 generators ran out of file
descriptors.

## What the profile showed
The guess was that the download is expensive. It is not: at 4,000 orders/s its handler was 1% of a frontend's time, and both readers
together used 0.1 cores. The rest is what any ACME request costs: TLS, the signature check and one order read.

The cause was the schedule. `Retry-After` added a jitter of up to half of the remaining wait, so a subscriber who asked just before a
landmark returned just after it. At an order rate R and an interval of T seconds, the first second after a landmark brings about
2R × ln(T/2) downloads: 5R at 30 s, and 12R for a storm of 800 s that ends at an hourly landmark. Each one needs a connection, and so a handshake.

## Options
| Option | Verdict |
|---|---|
| Jitter of half the interval for all | Bounds the rate at 2R, but delays the only subscriber of an idle CA by up to 30 minutes. |
| **Jitter of 10 ms per waiting entry, up to half the interval or 30 minutes** | The same bound in a storm, and no delay for few entries. |
| Admit downloads through the gate, like new orders | They would displace orders one for one. |
| **202 for 10 to 20 s while new work waits at the gate** | The draft's clients retry a 202, and may give up after a 503. It costs a signature check and no call. |
| Answer the first 202 without the shard, from a serial number in the URL | Not built: it saves one order read, and needs another ownership check. |

## Result
3,500 orders/s, a landmark every 16 s, 10 cores of a busy machine, alternating. Both changes were measured together.

| Version | Issued within 10 s | p99 of issuance | p50 of the small form's delay |
|---|---|---|---|
| Before | 5.4%; 11.3%; 100% | Infinite; infinite; 1.08 s | 7.2; 8.9; 10.1 s |
| After | 100%; 100%; 100% | 1.15; 1.52; 0.52 s | 13.1; 13.3; 12.1 s |

In the two failed runs the generator ran out of file descriptors, as in the large cluster, and so could not answer
challenges. At 4,000/s with too few cores, 60.4% were issued before and 90.9% after. The price is a later small form.

## At 50,000/s
On separate machines that version still collapsed at the first landmark: the median latency stayed at 1.2 s while the p99 rose past
9 s, until the generators ran out of descriptors. The frontends had idle time, so the gate never reported an overload. The profile
above had missed the shards, whose cache holds 65,536 orders: 10 s at this rate, but the whole of a run at 4,000/s. Each later download
made three database reads on the leader's loop and displaced an order in progress. That is inferred from the leaders' CPU use of 0.8 to 1.2
cores and from the fix; no profile was taken.

Such downloads now run off the loop and bypass the cache, and a frontend has at most 512 in progress. Together: no miss, and a p99 of
2.33 s. The peak of 2R remains, which a landmark every 20 s causes. An hourly landmark spreads a storm of 800 s over 30 minutes, which is 0.44R.

## A locator in the URL
In [the storm](storm-table-1.md), providers asked 21,000 times a second before the landmark existed. That is one request for each certificate, which the draft's flow requires, so it can be made cheap but not rare. Each took a
linearizable read with two scans, and a reader's call. The frontend that served the standalone certificate has all it needs, but a load balancer sends the next request elsewhere.

The URL now has the serial number, the position of the issuance record, and a checksum that includes the account. A 202 needs no shard, and one reader's reply serves the later serial numbers for a second. The download reads one record, whose account and
inclusion proof are checked, and gets 202 while the shard's window is congested. Any mismatch, and a URL without a locator, reads the order as before. I expected a forged locator to learn only whether a landmark covers a serial number.
An independent test (model-labelled) also obtained the certificate of its own order that had become invalid for a late signature, because the record does not show that. The shard
[now checks the order's outcome](fixes/acme/locator-downloaded-an-invalid-order.md) in the same call. The locator also breaks a script that derives the order's URL from this one.

Three paired runs of 5,160 renewals at 200/s, with a landmark every 12 s, so that a third of the requests are downloads:

| | Before | After |
|---|---|---|
| Calls to shards for these requests | 3,659, 3,604, 3,966 | 1,289, 1,230, 1,425 |
| Calls to readers | 3,648, 3,602, 3,966 | 1,930, 1,888, 2,096 |
| The frontends' µs for each renewal | 2,320, 2,304, 2,388 | 2,271, 2,218, 2,254 |

The shards' CPU time did not change at that rate, where all orders are cached.
