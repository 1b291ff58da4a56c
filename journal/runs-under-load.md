# Runs under load before and after the fixes of admission

The method is that of [earlier-figures.md](earlier-figures.md#one-machine). **The machine was not quiet**, and its time allowed three runs only of the shorter scenarios. Every run recovered,
gave no wrong answer, and passed each history check but `latency`. "Relay" is 2755d8b with [the readers' relay](fixes/overload/cut-off-frontend-made-orders-late.md), and "gate" is
32bbff7 before its last rebases.

| Scenario | Build | Capacity/s | Within 10 s, % | Unanswered after 8 s | Other results |
|---|---|---|---|---|---|
| `leader-faults` | 2755d8b | 1,789 | 92.8 | 5,070 | Longest gap 4.98 s |
| | gate, 03d8a6c twice | 1,630, 1,458, 1,358 | 97.8, 99.6, 100 | 0 | 2.80, 2.94, 2.79 s |
| `sequencer-kills` | 2755d8b | 1,695 | 93.6 | 4,639 | 2.35 s |
| | gate | 1,649 | 97.4 | 0 | 1.82 s |
| `slow-mirror` | relay | 1,297 | 92.5 | 9,492 | p99 over 15 s; flat memory |
| | gate | 1,330 | 99.998 | 0 | p99 4.4 s; flat memory |
| `mirror-outage` | relay, gate | 1,045, 1,304 | 99.99, 100 of the later orders | 0 | Flat memory |
| `cut-off-frontends` | 2755d8b | 1,317 | 95.4 | 0 | |
| | relay, gate, 03d8a6c | 1,402, 1,400, 1,371 | 100, 100, 100 | 0 | |
| `overload` | 2755d8b | 1,748 | | 0 | 77% delivered |
| | gate twice, 03d8a6c | 1,879, 1,928, 1,480 | | 0, 844, 0 | 69, 60, 91% |
| `flood` | 2755d8b twice | 1,695, 1,595 | 100, 100 | 0 | 81, 83% |
| | gate twice, 03d8a6c | 1,850, 1,765, 1,518 | 100, 69.5, 100 | 0 | 75, 47, 74% |
| `greedy-basic` | 2755d8b twice, gate | 1,440, 1,524, 1,519 | over 99.99 | 0 | |
| `greedy-all` | gate, 03d8a6c | 1,488, 1,380 | over 99.99 | 0 | |

The share within 10 s falls as the measured capacity rises, so these runs do not show that the fixes of the gate raised it.

The 69.5% could have been a regression. Builds therefore took turns with 900 orders/s beside a flood of 8,100/s, for 40 s, while other tests used the same cores. The others' orders on time were
99.9, 98.9, 99.5, 97.9, 96.3 and 97.3% on 4fb7e4e, and 95.4, 100, 99.8, 100, 99.3 and 98.2% with the new gate.

`sequencer-kills` still misses. Its servers used 1.93 of their 2 cores, so the restarts and backlogs leave no spare capacity. Nothing further was tried for it.

## Three runs each on c641bcf

[earlier-figures.md](earlier-figures.md#one-machine) has the figures. The machine was busier than above, with a load average of 47 to 465, and the measured capacity varied between 769 and 1,699/s.
Most results are worse. The cause was not established: the two series were not run alternately, and no quiet machine was available. Every run recovered, gave no wrong answer, and passed each history check but `latency`.
