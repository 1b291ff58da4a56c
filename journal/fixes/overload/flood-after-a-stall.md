# A flood displaced other accounts after each stall

**Found by** the scenario `flood`: 2 to 7% of the other accounts' orders were refused. The gate's own tests showed none, because there an order did all of
its work at its admission.

**Cause.** A trace showed the gate admitting 4,000 orders/s and then none. `frontendModel` runs whole orders in virtual time, and reproduced it: no refusal
without a fault, and 2 to 4% of a minute's orders after one stall of 0.3 s, such as a slow fsync. While a shard stalls the CPU is idle, so the budget grows by
5% every 10 ms and admits the whole flood. The later steps of those orders go ahead of everybody's new ones for seconds. The flood's new connections meanwhile
shorten the queue of its network to 128 requests.

**Fix.** In a sustained overload the rate of requests stays within 1.1 times its recent peak. While one account sends most requests, the others have a longer queue.

Other accounts' orders refused in the model, of 60,000 in a minute, for four start times of a shard's stall:

| Variant | Stall of 0.3 s | 1.5 s |
|---|---|---|
| Before | 1,616 to 2,438 | 1,264 to 2,290 |
| **The ceiling and the longer queue** | 311 to 432 | 356 to 421 |
| Both, and the steps of admitted orders wait too | 319 to 432 | 112 to 240 |
| That without the ceiling | 742 to 1,498 | 447 to 793 |
| That without the longer queue | 201 to 820 | 0 to 101 |

The longer queue matters when the CPU is short instead: 97.6 against 99.2% on time after 2 s at half speed. Steps do not wait, because on a cluster with a backlog
up to 2,000 of them per second were then refused. Side by side on a cluster, 245 of 32,000 orders were refused before, and none with all three changes.

**Cost.** After a stall the flood no longer makes up for the idle time. In that pair the share of the capacity that was delivered fell from 101 to 87%; the model
shows no loss without a stall. The ceiling also [outlasted an overload](ceiling-outlasted-the-overload.md).

**Test.** `TestFloodDisplacesNoOtherAccountAfterAStall`.

## What remains
A ceiling on the rate does not bound the orders in progress. A stall of 5 s leaves 93% on time in the model (`TestKnownIssueFloodDisplacesOtherAccountsAfterALongStall`). In one
run the generator, which also hosts the sites, shared its cores with a second overload. The gate then admitted over half of what arrived, so the ceiling never applied, 19,000 orders were in
progress, and 44% of the others' were on time. Not in the product: a bound on the flooding account's requests in progress, which would also slow a provider with slow sites while there is room.

That bound was then tried in the model, with two other changes. Other accounts' orders on time:

| Variant | Shard stalls for 3 s | For 5 s | Sequencer stalls for 5 s |
|---|---|---|---|
| None | 94.2% | 93.1% | 97.0% |
| The flood's orders are refused while 600 of its requests are in progress | 95.0% | 91.8% | 97.1% |
| All of them are refused | 96.1% | 93.7% | 98.8% |
| The steps of admitted orders wait | 96.1% | 93.0% | 95.7% |
| That and the bound | 98.8% | 93.2% | 95.8% |
| Both, and requests wait for 4 s instead of 2 | 99.8% | 95.3% | 99.1% |
| No flood at all | | 97.8% | |

So the admitted orders are not the main cause. The others' own backlog exceeds the 2 s for which a request may wait, and these clients do not retry. The flood then
opens thousands of connections from the same address, and a handshake names no account. None is kept: the best variant still misses, and leaves a request 1.5 s for its calls.
