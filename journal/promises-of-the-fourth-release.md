# The promises of the fourth release

A model-labelled check of 9e8ced85, the last change of the product. A model that wrote none of the code listed 164 promises of the third release's manual, and another wrote the check. The numbers are those of that list.

**134 held, 26 are broken, and 4 were not tested.** No run of this check lost data, forked a log or gave a wrong result. A known issue counts as a broken promise, even if the check does not repeat it; the check itself
reported 156 as held, and only the false size as broken. *Held* covers what was observed, not every clause, and many promises have only one or two observations.

## Results

| Promises | Subject | Broken | Not tested |
|---|---|---|---|
| 1 to 10 | The log, stale clients, latency, scale | 3, 5, 6, 8 | |
| 11 to 27 | Replication, the WAL archive, the sequencer | 13, 24, 27 | 21 |
| 28 to 44 | Mirrors, readers and storage | 36 | 44 |
| 45 to 63 | Orders, accounts and the ACME protocol | | |
| 64 to 79 | Validation and rate limits | 72, 74 | |
| 80 to 95 | Revocation, incidents and the audit trail | | |
| 96 to 121 | The verifier, snapshots, the monitor, the daemon and the proxy | 114 | |
| 122 to 129 | Recovery | 123, 124, 128 | |
| 130 to 152 | Secrets, configuration, keys, the status and clocks | 140, 146, 150 | 136 |
| 153 to 164 | Time, overload and memory | 153 to 157, 159 to 161, 164 | 163 |

Every other number held. Promise 7, the storm, held in [its own run](storm-table-5.md) on 5063867d, which is 19 commits earlier.

| Broken | Promise | [Known issue](../docs/known-issues.md) |
|---|---|---|
| 3, 13 | No conflicting checkpoints; a copy acknowledges nothing | Two mirrors that are rolled back with the CA; copies beside a dead or very slow archive |
| 5 | Accepted orders complete | A restart during a halt; two mirrors that withdraw claims |
| 6, 154 | 99% within 10 s, also around faults | The storm's last minute; backlogs at peak load; a leader's congested link |
| 8 | A slow mirror delays nothing | The p99 at peak load |
| 24 | A group continues and repairs its archive by itself | A slow archive; a lost response in a read outage |
| 27, 123, 124 | Nodes recover by themselves, and `recover` continues from the newest state | A backup's pending override; overrides on two histories |
| 36 | One mirror cannot harm the CA | Its false size halts it. |
| 72 | An unresponsive site fails within 20 s | One that blocks only the frontend |
| 74 | A rate limit holds | Outages of two shards |
| 114 | Sites keep a certificate | Repeated runs and abandoned orders use up their limit. |
| 128 | `override-floor` sees another branch | A peer without its tiles |
| 140, 146 | `set-shares` and the status notice a failure | The first 10 s; two mirrors that withdraw claims |
| 150 | `make run` starts | It stalled once. |
| 153, 155, 156 | No rejection around an outage, the full rate in 10 s, a response in 6 s | Backlogs at peak load |
| 157 | A dead shard stops only what needs it | Renewals with `replaces` |
| 159 to 161 | Admitted orders go ahead, 85% is delivered, nobody starves others | Overloads |
| 164 | A node is ready within 10 s | A shard of 200 GB, by extrapolation |

| Not tested | Why |
|---|---|
| 21, no switch skips a check | Only the authors' test can observe it. |
| 44, Sunlight and Tessera | No package of either was available. |
| 136, the upgrade from the second release | Only its fixture ran. Upgrades from the third passed on 49d6e963 and 5063867d. |
| 163, downloads do not displace orders | Only the authors' tests ran. |

## The records
Each has its own ACME client and verifier, and ran on 8 cores of a busy machine. The scripts are not in the repository.

| Record | Load beside it | Faults | Requests | Failed checks |
|---|---|---|---|---|
| Processes, disks, clocks and the archive | 398/s, **62% of the 643/s** that those cores delivered | 14 | 13,350 | 0 |
| The same with links, resized groups and `next-log` | None | 34 | 20,089 | 0 |
| Power losses, read errors and starved processes | None | 28 | 15,351 | 0 |

Further jobs aged a cluster by months, pruned and offloaded it, drove a mirror with a CA that forks at random, and used the operator's commands and the client programs.

## The other checks
| Check | Commit | Result |
|---|---|---|
| The 256 scripts of earlier bugs | 9e8ced85 | 251 hold. Two fail by design, and one is the false size. Two overload scripts failed beside eight other jobs; run alone, as they require, all nine of their group hold. |
| Three of those were ported | | Two now accept that `recover` makes an order in progress invalid, and one derives a URL anew. An independent reading (model-labelled) found them as strict. |
| Mutations | 9e8ced85 | All 123 are detected. |
| New seeds, **77,000 instead of 100,000** | 36,500 on 49d6e963, 13,500 on c861ff86, 27,000 on 9e8ced85 | 13 failed, all on liveness. 8 pass since [the simulated operator waits longer](fixes/tests/eight-seeds-needed-an-operator.md), which an independent reading found slightly weaker. 2 more need an operator, and 3 are known issues. |
| A fresh clone | 9e8ced85 | `make run`, the README's certbot command, and a release archive from a `file://` clone issue certificates. |

One lead remains, seen once and not in 30 more rounds. After a segment of a running `wal-archive` node was truncated and both leaders were killed, the groups reported a complete archive, and later rejected it for a gap.
