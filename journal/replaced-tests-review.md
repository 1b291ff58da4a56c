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

## Changes since a9db680f

A model-labelled review, by a model that wrote none of them.

| Change | Result |
|---|---|
| A loss restores no archive from before the other group's last loss (537eb48d) | **Was weaker,** and is undone. The product was right to ask the other group for an override. The simulated operator saw that advice only in a leader's status, and now also in a restarted replica's, for this one conflict. With that case forced in 60 seeds, one needed it and all passed. |
| The operator follows the advice of a halted group that has given way to a disk (824c492f) | Right for an unchecked group, but **was weaker**: any group was excused while the sequencer was halted, also a shard that had its override. Now only the halted sequencer and a shard that waits for it are. |
| Five archive seeds start with an outage that heals during their faults (928c855f) | As strict. The outage precedes the same faults, and the other 25 seeds of that kind start as before. |
| "crashed after a signature" is required of 400 seeds instead of 60 | As strict. No check has changed, and both sets run. |
| `TestRecoveryAfterRollbackOfTheGroup` finalizes its last orders after the recovery (967aac14) | **Was weaker.** No new order met the halt. Five are again rejected during it and certified after it, now from 20 s after its start, because [earlier ones fail by design](fixes/recovery/leaf-in-two-logs.md). |
| `TestSlowShardRejectsOnlyItsOwnNewOrders` stalls twice (5ebf54c0) | **Slightly weaker:** the orders that waited during the other shard's issuance no longer had to be stored. It is the original again, in virtual time. |
| `TestEventCountsOnceAndItsLastJobRefundsIt` (ae0c20ea) | Stricter. The one changed expectation was the bug. Four new cases cover what it protected, that no job refunds another's charge, and the old result is still required of earlier commands. |
| `TestGracePeriodEndsADayAfterTheWindowOnTheLeadersClock` (d97ff7ce) | Stricter: the same six cases with their messages, with the local clock a year ahead and behind, and an unconfirmed clock. |
| `TestCongestionDelaysOnlyRequestsAndOnlyWhileItLasts` was deleted with its mechanism (953903fd) | `TestWindowShrinksUnderCongestionAndGrowsWithinThreeSeconds` covers the reduction. No congestion of a shard reaches the handshakes' controller any more. The recovery **was weaker**: half the window after 3 s and every order on time after 10 s, where no order waited after 3 s. |
| `TestNodesThatMissedAnActivationConfirmNoKeyCompromise` gives the new CA 10% instead of 100% (968cb846) | The same assertions, and the old setup had a race. With 100% the outdated frontend is ready for a moment, and then not, with the outdated file in its reason. In one such run it confirmed nothing either, but rejected the first report before it revoked, so the last step's `alreadyRevoked` needs the 10%. No test keeps that case. |
| `TestSlowArchiveSeeds` ran a quarter of the seeds, and no unreadable object followed (658fa96c) | **Was weaker,** and is undone. |
| `TestUnknownOwnHeadIsReplacedDuringAReadOutage` waited for the end of the suspension (6016968e) | **Was weaker:** with hanging reads of the log, the restore followed after up to 80 s instead of 30 s. The original two cases have their limit again. |
| An independent test's script derived an order's URL from the landmark URL, which has gained a segment | Removing the last segment first is as strict, because only the setup uses it, and that copy passes. The manual of a9db680f listed `/landmark-cert/ID`, but told clients to take every URL from responses, and such URLs still work. |

### Restored afterwards

| Was weaker | Now |
|---|---|
| Any fault of a recorded run excused a `badNonce` (8a9f70b9) | [None does](fixes/tests/nonce-check-missed-the-faults.md). |
| The simulated operator followed the other group's advice to override after any earlier loss of that group (e85d918f, 9c44edb2) | Only once the shared store has returned to a backup from before the end of that group's recovery. The case is rare: none of 59 seeds with a loss of each group needed that override, 29 of them with such a backup forced. |
| `TestRepliesReportTheLastOutageOfTheMirrors` no longer saw a busy time above 0, nor an outage end it (241fff99) | It saturates the links, and requires both. |
| The recovery from congestion had 10 s instead of 3 | `TestNoOrderWaitsThreeSecondsAfterCongestion` has the deleted test's load of half the capacity, and also 20 s of congestion. The window passes unchanged: the 10 s belong to a load of 80%. |

### What the seeds detect

Of the 114 mutations of 5ebf54c0, 113 were detected, in about an hour of CPU time. A mutation's test now stops at the expected error. Seeds also fail without each of the archive's five rules:
a forgotten head, a generation of an unchecked history or a term from an unconfirmed clock, a suspension beside another writer, an unmeasured latency or an unreadable object, and a needless override.

| Deliberate bug | Before | Now |
|---|---|---|
| No Raft fsync | A power loss tore the log, so replicas halted as corrupt. | A new fault drops all unsynchronized writes. In 2 of the first 60 seeds a shard then is missing acknowledged finalizations, and 7 more fail on corruption. It stays a wait and no wrong answer, because the shard compares itself with the log. |
| Batch records deleted early | None of 40 aging seeds | 4 of 40. Half of the steps of running time end within a day of the retention. |
| An order from before an override is finalized | None of 60 recovery seeds any more: few backups had a ready order that was finalized later. | Each loss first finalizes half of the ready orders, and the seeds violate I5. |
| A slow archive is awaited | Only directed tests | `TestSlowArchiveSeeds` |
| A suspended head is replayed | None of 40 seeds of `TestArchiveSeeds`. Their copies start before the archive becomes slow, so the fork needs a rare race, and a second check stops empty disks. | 9 of 10 seeds of the new `TestSuspendedHeadSeeds` fork. |
| A restored history counts as checked | None of 80 rollback seeds forks, because each leadership's own check hides the bug unless the only witness is unresponsive. 2 of them violate I7. | The two directed tests of such a witness fork in 7 of their 16 runs, and the mutation requires that. A second entry requires a fork or I7 of the seeds. |

**Wrong guess:** the first version of the new fault violated I3 and liveness in 3 of 40 seeds. Its copy of the disk had marked no directory as durable.
