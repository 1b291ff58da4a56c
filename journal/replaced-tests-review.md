# Review of the fault tests that the redesigns replaced

**Problem.** The WAL archive, `recover`, running time, validation retries and the shards' rate limits removed or renamed 116 tests of 72de1a0, and edited more.

**Method** (a model-labelled review, by a model that wrote none of them). It read the diff of the changed fault tests, the simulation's checkers and the mutation list since 72de1a0,
tightened each new exemption until a seed failed, ran deleted cases against the new code, and ran all 91 mutations. Most replacements are as strict, or test code that is gone. These were not:

| What passed unnoticed | Now |
|---|---|
| **A bug.** The tests of files deleted on all replicas had gained an archive. Without one, the replicas reopened their logs as old disks, and were ready without acknowledged commands in 3 of 18 cases. | A log that lacks what its process had applied counts as lost, so the group waits. Once the process has ended, this is the fault model's limit. |
| `TestRollbackSeeds` skipped I5 for every entry beyond the size that a mirror served at a recovery, and accepted any loss once a seal was lost | A second leaf must also be beyond the size at which the log was closed, and have no certificate. Only a recovery that reports a conflict may lose entries. |
| No seed reached a deletion, because outages advance only the wall clock | `TestAgingSeeds`. Every seed checks that no batch record expires early. |
| `TestAcknowledgmentDelayedPastRollbackIsHonored` isolated the replicas before the restarted one had any report | It waits for the reports. |
| Forks through a silent mirror, an ignored pending checkpoint or a missing seal record. Any halt now closes the log, so 160 rollback seeds passed with each mutation. | Three tests lose only the last round or one checkpoint. |
| A sequencer that is ready without a silent reader's revocation; the later halt repaired the final state | It must not become ready. |
| A recovery that gives up the mirrors' entries for an unsealed run of the backup | The test takes the entries only from the mirrors. |
| A spurious violation ended the wait for an override at once | The test observes the seals, and a violation fails it. |
| Any rate of resolver probes | `TestBrokenDomainsCauseFewProbes` |

Three more mutations failed their tests with another message; two of them had stopped every new cluster, and now change only what they name.

**An entry in two logs is real.** After a loss of the sequencer and its archive, 7 of 80 seeds have a leaf that reached a mirror after `recover` had read it, and that the shard submitted again.
The subscriber gets one certificate, in the next log. [The manual](../docs/operation/recovery.md#the-sequencer-has-halted) says so. With an archive no seed has one.

**Wrong guess:** that the closed log always ends before such a leaf. In seed 7 a second recovery takes it back from the mirror, as an abandoned entry.
