> This entry describes the work that ended at 6414bd3 (recorded as ea7c5f9). That code is not in the product, except for fixes that other entries describe.

# Review of the operations features

A model-labelled review of what followed 79299c9: changes of the voters, the backup, a new CA key, tokens, bulk revocation, the audit trail and
the retirement of a shard. A model that wrote none of that code read the changes against I1 to I8, and wrote a failing test before each fix.

## Faults
Most of them lay between two features.

| Fault | Cause | Test |
|---|---|---|
| With a standby replica as the only copy, the group lost all data. | Empty voters began a new group before the standby reported, and an override ignored its log. | `TestOverrideContinuesFromTheOnlyCopyOnAStandbyReplica` |
| An account could revoke a stranger's certificate. | After a data loss its order had the position of that certificate. The request's entry was compared with the shard's record, and the log was read only if they differed. That record also answered for `replaces` and the evidence. | `TestRevocationAfterDataLossFollowsTheLog`, `TestDisplacedEntryHasNoIssuanceRecord` |
| Revoking a certificate that its shard had lost gave status 500. | The audit record read the missing issuance. The test that covers it is skipped without SeaweedFS. | `TestRevocationAfterDataLossFollowsTheLog` |
| A snapshot lacked a successor's revocations, without an error. | Status 404 for all of its paths looks like a CA in reserve. The signed list now names the successors that took over. | `TestRefreshNeedsTheListOfASuccessorThatHasTakenOver` |
| The output of `revoke --dry-run` selected other certificates. | It printed the first CA's serial numbers without the issuer. Reading them needed `--ca`, and a successor's ID converted them. | `TestRestoreAndBulkRevocationAcrossAChangeOfCA` |
| `revoke --account` said that an account does not exist. | The number in its ID indexed a list without the retired shards. | `TestCertificatesOfAnAccountAreFoundOnAnyShard` |
| Replicas of two versions could diverge after an override or a wrong clock. | The first version ignores an era, and accepts a finalization that the others refuse. The shard now serves no order until the upgrade is finished. Postponing only the era would have allowed a second leaf. | `TestNoEraFollowsAnOverrideBesideAnOutdatedReplica` |
| A token that refused one CA's CRL stopped the CRLs of all. | One error ended the whole set. | `TestRefusedCRLOfOneCADelaysNoOther` |

## Checked without a finding
- **Voters.** The argument in docs/design/replication.md holds for one change at a time: a leader's next step waits for the entry's own index, and a replica that
  holds an entry knows the membership before the last. In the source of go.etcd.io/raft 3.7.0, each `ApplyConfChange` on a leader may commit, which is safe because a leader
  moves by one voter only. A promoted learner keeps its match index, which the floor covers, and votes and reads are counted by the current voters. Seeds 1 to 1,500 pass after the first fix.
- **Backup.** A deposed leader's late head, segment or manifest gives a lower bound or an error, never a silent gap. An order that a new CA reopened stays expired after a restore.
- **Restore across a change of CA.** It works with `restore-log`, `next-ca --abandon` and `restore-log`. The runbook named only `next-log`.
- **Tokens**, by reading: every signature is verified before use, and the test message is a prefix of nothing that the key signs.
- **Upgrade.** A cluster of the programs of 58bd425 was upgraded node by node under load, twice, with a kill in each role and three restarts of the leader after each replica.
  Both versions led while mixed. Each run had over 3,200 certificates with one leaf each, and 11 revocations that reached a snapshot. In the second run each shard replica then
  led in turn, and all served the same certificates and the same 2,850 audit records. [upgrade.md](upgrade.md) has the later test in the repository.

## Changes of fault tests
| Change | Verdict |
|---|---|
| 6a46277, `--volumes` | As strict. The script is the same, and the flag only selects a mount namespace. A power loss now also checks that the volume works again. |
| 1d92032, no pause between orders | Stricter. |
| 00d790e, `TestSeeds` no longer requires a replaced round | **Weaker.** None of the 60 seeds had one, and 3 of 600. `TestRoundsAreReplacedAmongRandomFaults` restores it: 8 of its 30 seeds replace a round. Dropping requests for subtrees gave only 1 or 2. |
| Seeds with changing voters and a second CA | Every check remains, per log. The schedules differ, and a fifth of the seeds no longer have the filler. |
| 7c2b540, the floor check across two rollbacks | Sound. It exempts only a replica whose own disk is intact, for which plain Raft is safe. |
| The tests of a new CA repeat commands until they print the expected text | They no longer see a transient error or the exit code. The checks of results are as strict or stricter. |
| The deployment test, the order of steps in the token test, the load generator's sockets and keys | As strict or stricter. |

## Faults found by reading and fixed afterwards
| Fault | Fix | Test |
|---|---|---|
| The status page took a serial number of logs 1 to 5 as the first CA's, although a successor may have the same one. | It refuses it by the commands' rule, lists the forms `ID/LOG/INDEX`, and accepts those. | `TestSerialNumberNeedsItsIssuerOnceASuccessorIsOnline`, `TestNewCAKeyTakesOverUnderLoad` |
| A backup with a higher override number was no evidence of a loss if the group had had an override. | Only a lower number starts a new generation. | `TestGroupThatLacksTheLastOverrideOfItsBackupWaitsForAnother` |
| A shard that was restored to a time before its completed move served its old accounts. | Each leader asks the successor before it serves an account. | `TestShardRestoredToBeforeItsCompletedMoveServesNoAccount` |

- **The override.** Comparing the numbers was not enough: an outdated group has low terms, so its next number could stay below the backup's, and it would ask again.
  Raising only the number would let a replica with an empty disk, which takes its number from the term, later pick one that the group ignores. So the override raises the term first.
- **The move.** Frontends could have asked the successor at their start, but one that was idle since the move, or has reloaded, knows no more than a restarted one. Asking only after an
  override would miss a group whose disks were all rolled back. The price is that a new leader serves no account while the successor is down.

The last finding, a rollback during a move, is in [shard-retirement.md](shard-retirement.md#rollbacks-during-a-move).
