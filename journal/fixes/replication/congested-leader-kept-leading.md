# A leader with a congested link to the frontends kept leading

**Found by** an independent test of the core (model-labelled). It limited the replies of one shard's leader to 200 to 700 kbit/s. The leader stayed, deliveries fell from 200/s to about 10/s,
and 39 to 52% of the orders took at most 10 s.

**Cause.** A client counted once its probe arrived, however late the reply was. The latency covered only the links between replicas.

**Fix.** Each probe has a new optional field with the round trip of the previous one, and the replica adds it to its latency. A probe shares its connection with the requests, so load delays it too, and
[load must move no leader](../../transfers-under-load.md). Hence these conditions:

| Condition | Excludes |
|---|---|
| At least 300 ms, for 1.5 s | The queues of a busy connection, and bursts |
| 10 times the median of all replicas | The client's own link |
| 10 times the lateness of the client's last three timers | A client without CPU time, which reads its busy connections last |
| At least half of the clients | One bad path among many |

The congestion ends with the leadership, so the preferred replica would take it back after 5 s. It therefore keeps the value for a minute, doubled at each recurrence, and is not preferred meanwhile.

**Results.** Real processes with 2 shards, on 3 shared CPUs. Each row is one run, at 200 orders/s unless it says otherwise.

| Fault | Frontends | Transfer after | Within 10 s |
|---|---|---|---|
| 200 kbit/s | 1 | 3.5 s | 99.9% |
| 300 kbit/s | 2 | 3.0 s, for a missing client | 100% |
| 600 kbit/s | 2 | 5.5 s | 99.7% |
| A frontend runs for 20 ms after each pause of 400 ms, at 300 orders/s | 1 | None | 34% |
| The same with 10 and 100 ms | 2 | None | 100% |
| 2,500 orders/s overload the CPUs | 2 | None; of 84 rounds over 150 ms, none was reported | 4% |

**Failed attempts.** Requiring more than half of the clients took 8.1 s, 13.3 s and over 14 s with two frontends, because their connections stall in turns. While a replica with a kept value could still be preferred, and did not renew
the value, a simulated group whose every leader congests its link changed leaders 32 times in 20 minutes. It now does 12 times.

**Limits.** The signal has not run in a storm on separate machines. A transfer can take longer than 5 s while the connections recover in between. After the fault, the preferred replica returns up to 16 minutes later.
A sequencer's clients are mostly idle, so its congested link to the shards' leaders alone may not count.

**Tests.** `TestLeaderWithACongestedLinkToItsClientsTransfersOnce`, `TestSlowClientsCauseNoTransfer`, `TestTransfersBackOffIfEveryLeaderCongestsItsLink`.

## The congested link of one frontend

**Caused by this fix.** An independent test (model-labelled) gave one of two frontends a link of 500 kbit/s from all replicas. Both shards moved their leaders, 2 and 3 times in two runs, against none before.
The median does not exclude the client's own link, because the queue is in the busy connection. 97.4 and 97.7% of the orders took at most 10 s, against 98.3%.

**Fix.** One more condition, so it can only remove transfers: a majority of the clients must have reported an outlier within 5 s. For that purpose 50 ms suffice.

| Version | Transfers with one frontend's link at 500 kbit/s | Seconds until the transfer with the leader's link at 600 kbit/s |
|---|---|---|
| Before | 3 | 3.5, 3.6, 4.1, 4.6, 4.8, 5.6, 5.9, 9.1 |
| A majority with 300 ms within 5 s (discarded) | 0, 0, 0 | 6.1, 9.9, 11.0, 12.3 |
| A majority with 50 ms within 5 s | 0, 0, 0 | 3.6, 4.1, 5.1, 6.1 |

Each figure is one run with two frontends on busy, shared CPUs. In the last column, the old version ran beside a new one. The discarded version delivered only 83 to 99% of the orders within 10 s, against over 99.5% now.
My explanation is that one connection stalls in retransmissions while the other waits only for the link's queue, which was 130 ms long.

**Tests.** Two new cases of `TestSlowClientsCauseNoTransfer` fail without the condition. `TestLeaderTransfersIfItsClientsAreDelayedAlternately` and `TestLeaderTransfersIfAShortDelayConfirmsALongOne` keep it from becoming stricter.

**Open.** If the links of most frontends are congested, or that of the only one, no report tells them from the leader's. The leadership then moves twice in the first minute, and 12 times in 20 minutes
(`TestKnownIssueCongestedLinksOfMostFrontendsMoveLeaders`). The same test found one transfer in six plain overloads, which this condition need not prevent. A longer backoff after a transfer that has not helped would
share its counter with the transfers for a slow disk or a partition, and delay those. Removing the signal would restore the worse bug, in which deliveries fell to a twentieth.
