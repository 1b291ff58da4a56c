# The fault scenarios after the speed work

Issue 47 asks that nine scenarios pass three runs of three. [The manual](../docs/performance.md#faults-under-load) has the figures of 8600fa58 and aaea277f. Only `sequencer-backlog` and `greedy-all` did.

## The machine decides many results
The capacity is measured for 20 or 30 s, and the load follows from it. On the otherwise idle machine, with six clusters side by side, a signature check took 82 to 123 µs, and changed by up to 43% within one run. That exceeds the 20% of spare capacity at peak load, and
the 15% that an overload may cost. The default of 200 s would average some of it out; these series had no time for it.

## What stands in the way
| Scenario | Measurement |
|---|---|
| `overload` | A certificate cost 1,296, 1,702 and 1,844 µs, against 1,090 to 1,140 at the capacity. With 5, 6.6 and 9 rejections for each, that is 40 to 85 µs for a rejection if nothing else changed; 85% allows 38. In the best run's profile, writing to sockets took 16% of the frontend and parsing JWS 5%, for admitted and rejected requests together. No part is large enough to remove. |
| `flood` | The run with 79% had only 1.72 of its 2 cores, while the host withheld CPU time. The other two passed. |
| `overload-connections` | Each certificate came with 23 to 24 resets, because a client reconnects three times. The servers' one core was 92% busy. In the worst run the generator used 3.4 of its 4 cores, and dropped 29% of the orders. |
| `mirror-backlog` | In the run that failed, a signature check took 84 µs at the start and 116 µs under load, while the host withheld CPU time. Two further runs had no certbot, so their load ended with the outage; they rejected nothing, and drained in 26 s. |
| `slow-mirror` | In the second run the p99 was about 0.8 s while 3 to 5% of the cores were idle, and over 2 s for minutes once the host withheld up to 15% of them. The first run had 20% idle time on average and 202 rejections by a shard's window, so a shard paused at times; why was not found. |
| `mirror-outage` | Rejections ended 3 s after the mirrors' start, and from 6 s on the mean rate was 97% of the offered 479/s. The criterion needs three consecutive seconds above 90%, and the seconds had 427, 473, 550, 400, 419, 352, 569, 468 and 463. The machine's load average was 60 to 100. A run on the idle machine was stopped before its report. |
| `shard-outage` | Every late order with a reachable account renewed a certificate of the dead shard, which is a [known issue](../docs/known-issues.md). |

## 1.5 times the capacity
[The earlier 82 and 83%](order-waits.md#15-times-the-capacity) did not recur from one address. That is mostly the spread of the measurement: in one simultaneous pair, 5619172e delivered 88% and aaea277f 91%. I had planned to reject clients before
their handshakes, but handshakes took only 7% of the frontend's profile. From many addresses the gain is real, because [steps are no longer rejected](severe-cpu-shortage.md#the-second-attempt).

Of the issued orders, 2 to 10% were late from one address in the runs on 3 cores, and 17 to 18% from many. Requests took up to 7.6 s. The timeouts of 5 and 5.5 s leave little for the time before a request is read, which is the likely cause; it was not measured.

## The same in the model
`frontendModel` gives 30% of the orders their own connection, another network and nine requests. It delivers every order at 0.97 of that mix's capacity.

| Load | Delivered | Admitted orders with a rejected step | Longest request |
|---|---|---|---|
| 1.5 times the capacity | 72% | 0 | 5.2 s |
| The same, with half of the CPU time for 5 s | 39% | 0.75% | 5.7 s |
| The same, with a quarter | 31% | 0.73% | 6.8 s |

With five requests for every order and 40% of own connections it delivered 89%, so the loss follows from the cost of the preferred orders. Rejected steps and requests over 6 s needed the shortage.
After 30 s without a log, the model rejects 33,236 requests of 268,000 orders, far more than a real cluster, and admits every order later.

Two known issues have no model. The late return of the full rate was the spread of single seconds on a busy machine, and the storm's 300 cores are CPU time, which only a benchmark measures.

## Not examined
After the storm on separate machines, 50,000 concurrent reads of old orders piled up at the slowest shard, and their rate fell from 200,000/s to about 17,000/s. Reads have no window.
