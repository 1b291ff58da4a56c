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

## Later changes

A model-labelled review, by a model that wrote none of them. It read each diff. For the restructuring it also compared the numbers and the count of assertions in every test function of a5a88d78 and c9682cc0.

| Change | Result |
|---|---|
| `TestIncidentProcedureUnderLoad` uses the recorded load (754d6186) | **Was weaker.** It gained the history check, but that load retries, so a 503 during the procedure passed. It now has `--no-retry`. |
| The key tests wait for the mirrors of an activated CA (af62f490) | Weaker on purpose, and documented: `set-shares` can refuse for about a second after the nodes are ready. The refusals that the tests expect are unchanged. |
| A mock sequencer responds to the route's probe (3c256b4a) | As strict. No assertion changed. |
| An audit test runs the sender, and counts distinct IDs (782cc011) | As strict. A second record has another ID. |
| A direct test for "resumption without a snapshot" (91de32fb) | Stricter. The mutation fails on its assertion instead of a timeout. |
| `TestRevokedMemberKeepsItsReplacement` needs a third replacement (b0d89586) | Stricter. The certificate outside the incident may be a third server's, and the earlier final step now expects *uncertain*. |
| The shortest renewal window has 2 s (754d6186) | Stricter on the width. The window of a shorter period may end 1 s later, as it must. |
| Frontend tests that lost access to private fields in the restructuring | As strict. The one that changed most, `TestOutdatedListOfBlockedKeysIsReadFromItsStart`, fails without its rule. |
| Two mutations name directed tests instead of seeds (fa996552) | No test changed. But the seeds of `make test` no longer show that the simulation finds a missing Raft fsync or an early deletion of batch records; only longer runs do. |
| A simulated shard may wait for a halted sequencer (c14286bd) | As strict in every other state: the exemption needs the halt and the shard's exact reason, and a halt without a loss still fails. On real processes, such a shard issued again after `recover` on the sequencer and then on the shard. |
