# Eight seeds needed an operator

**Found by** new seeds of `mtca-sim simulate`. Each ends with a group that advises `recover`, and fails on liveness because no simulated operator follows that advice. The causes are from their logs and from reading. In each, the wait is what the design requires.

| Seed | What happens | Why the group must wait |
|---|---|---|
| 2001008263 | Late writes fail the sequencer's appends until it suspends the archive. 0.1 s later, all its replicas are rolled back. This kind of seed assumes that its faults cause no suspension. | The head is suspended, so its writer may have acknowledged later entries. |
| 2001008567 | A shard and its archive are rolled back together, from index 50 to 46, and the shard cannot notice that. A disk returns that had recorded the head at 50. Once the leader has replaced its entries from 47 on, that head is missing again, and its peers learn of it. | The group has now seen that archived entries are lost. It stops although it had served for 10 s. |
| 2002002107, and five others | A restored sequencer halts, and gives way to a newer disk that returns. In the logs that were read, a full disk delays the advice to about 2 s after the faults, and the operator looked for 1.5 s. | Most replicas have set their data aside, and the archive is old or absent. |

**Fix,** for the last row. The operator of a group that has failed its check now looks for that advice throughout the existing timeout for catching up. A group that has served still gets no override.
All six seeds pass, and so do two that failed later (`TestOperatorFollowsLateAdvice`). The first two still fail, because an operator for them would also excuse a needless stop.
