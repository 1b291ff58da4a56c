# Each bottleneck at two and five times its capacity

## The question
Whichever resource is slow, an overload should deliver 85% of the capacity, finish the admitted orders and keep the memory flat, and new orders should be on time 10 s after it. With one of four shards at half speed, the others should keep their rate.

## Method
c861ff86 ran as real processes, with one shard and two frontends. Half of the capacity was offered for 10 s, then the overload for 60 s, and half again for 30 s. Arrivals were open-loop over HTTP/2, without retries, and an order timed out after 30 s.

**The machine was very busy.** Three clusters and their generators shared 5 CPUs with other work, and the load average of its 32 was 150 to 280. So each bottleneck is scaled down to a few hundred orders/s. Its capacity is an estimate from the plateau of one ramp, and values over 100% show that error.

| Bottleneck | Made by | Capacity/s |
|---|---|---|
| CPU | The shard's replicas share one CPU with 20 busy processes. Other work there changed the capacity between runs. | 250 |
| Disk | A test build sleeps in each write of the shard's Raft log, for 200 kB/s. Reads are fast. | 175 |
| Raft log | 1.5 Mbit/s to each replica from the others | 145 |
| Archive | 500 kbit/s from the shard to its WAL archive | 120 |
| Sequencer | The same test build, with 20 kB/s for its Raft log | 135 |
| Mirrors | 400 kbit/s to each | 215 |

## Results
Each cell has three runs, in percent. *Delivered* omits the first 10 s of the overload. *Finished* is the share of the admitted orders without a rejected step or a timeout. *On time* covers the arrivals from 10 to 30 s after the overload.
A star means that the generator lagged by over 1 s, so that the machine itself was short of CPU time.

| Bottleneck | Load | Delivered | Finished | On time afterwards |
|---|---|---|---|---|
| CPU | 2 | **70, 65**\*, 91 | 97.9, 99.2, 99.5 | **90.6**, 100, 100 |
| | 5 | **46**\*, **47**\*, **78** | 94.4, 98.1, 98.2 | **86.3**, 100, 100 |
| Disk | 2 | 104, 97, 102 | 100, 100, 100 | 100, 100, 100 |
| | 5 | 97, **61**\*, 98 | 99.1, 96.8, 99.6 | 100, 99.2, 100 |
| Raft log | 2 | 97, 97, 99 | 99.7, 99.5, 99.6 | 100, 100, 100 |
| | 5 | 102, **72**, 96 | 99.9, 90.2, 98.1 | 100, 100, 100 |
| Archive | 2 | 217, 151, 225 | 100, 99.1, 100 | 100, 100, 100 |
| | 5 | 154\*, 213\*, 342 | 85.2, 96.9, 99.8 | 100, 100, 100 |
| Sequencer | 2 | 91, 107, 110 | 100, 100, **76.7** | 100, 100, **38.1** |
| | 5 | **37, 29**\*, **33** | **17.1, 16.9, 16.2** | **0, 0, 0** |
| Mirrors | 2 | 102, **73**\*, 109 | 99.4, 95.0, 100 | 98.7, 100, 100 |
| | 5 | **47**\*, **78**\*, 120\* | 98.2, 99.9, 99.9 | **92.1**, 99.9, 100 |

With four shards, one could write 131 orders/s and the others twice that. Each was offered 210/s.

| Run | The slow shard, certified/s | The others | Finished | On time afterwards |
|---|---|---|---|---|
| 1 | **71** | 186, 186, 188 | 91.6 | 91.0 |
| 2 | **77** | 210, 213, 210 | 94.9 | 98.3 |
| 3 | **93** | 210, 209, 206 | 94.0 | 100 |

## What it shows
The goal is met in all three runs only by the disk at twice the capacity, and only if memory is left aside.

1. **A slow disk or Raft log does not collapse a single shard.** The two runs below 85% ran at the same time. A few steps of admitted orders are rejected in most runs.
2. **A slow archive is no bottleneck.** The group suspended it in every run, and the machine then set the limit.
3. **A sudden overload of the sequencer's disk fails,** as [expected](fixes/overload/throttle-mistook-stalls-for-load.md#a-stalled-disk-counted-as-load). The sequencer still certified 96 to 148 entries/s, but of orders whose clients had given up. The backlog from before the throttle outlasted the run.
4. **The CPU's figures are inconclusive,** because its capacity was not constant. They are no better than 46 to 91%.
5. **The other shards kept their rate in two of three runs, but the slow one delivered only 54 to 71% of its capacity.** Its calls timed out, also those of admitted orders. I did not find the cause. My guess is that a write
   which waits for over 3 s is proposed again. With all speeds divided by 3, it delivered 14 of 44/s in one run, and recovered only after over 20 s.
6. **Flat memory is not shown.** Between seconds 20 and 60 of the overload, the two frontends together grew by 90 to 430 MiB, and the shard's three replicas by 60 to 340. The processes were new, so their heaps and caches were still filling, and there was no run without an overload to compare.

One further ramp limited the link from the shard to the sequencer to 200 kbit/s, for about 35 orders/s. From 7 times that rate on, nothing was delivered, most orders timed out, and leaders moved 11 times.
Probably a run of entries then outlasts its call, and a failed call counts as an outage, which the throttle ignores.

Nothing was changed for these results. Each would alter a controller that [has regressed before](fixes/overload/throttle-mistook-stalls-for-load.md), and this machine could not have confirmed the change.
