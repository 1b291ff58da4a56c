# A checkpoint that no mirror had received got a second root

- **Found by** reading, in an independent test of durability (model-labelled). Reproduced with real replicas, readers and mirrors in one process.
- **Symptom.** The CA signed two roots for size 2. The first was in the network during `restore-log`, or on a leader that was paused during
  `override-floor`. When the resumed leader reached the mirrors first, the new leader's round stalled. The lost branch yielded no certificate.
- **Cause.** The seal was the only record that preceded the signature, and the group had lost it. Until the checkpoint arrived, every other node
  was in the same state as if nothing had been signed.
- **Fix.** [Seal records](../../../docs/design/log.md#seal-records): commit the seal, store it outside the group, make a linearizable read, and only then sign.

| Option | Why it lost |
|---|---|
| A delay, a lease, or the read alone | The pause can follow any of them. |
| A new log after every restore and override | The CA certificate allows 5 logs, and old disks on all replicas look like a restart. |
| Records on mirrors only | tlog-mirror lacks them. Each round would take another round trip, and no entry could be signed before its deadline during a mirror outage. |
| Records on readers only | Rounds would stop while all readers are down, which several fault tests forbid. Signing after a timeout would keep the bug. |
| Records without entries | Each restore during a round or a mirror outage would cost a log number. Shards cannot supply the order of the entries, and may be lost too. |
| The record before the commit, which then replaces the read | A seal of the first release, or one in a backup, would need a second mechanism. |
| One record per node, the last or the largest | A deposed leader's late record could replace the one that matters. Terms cannot order them, because old disks repeat terms. |

- **Missed at first.** A recorded entry may never have been signed, whereas restored entries counted as signed. Records therefore carry a deadline.
- **Cost.** Each round waits for a reader's fsync and a Raft read, and readers receive each entry twice. If the readers hang, the first rounds take 0.5 s
  longer. With no reader and fewer than 3 Heliotrope mirrors, nothing is signed. A lost seal that only mirrors recorded costs a log number, even if it was never signed.
  In 3 alternating runs of `log-bench` on 32 idle cores, the median latency at 50,000 entries/s rose from 0.20 to 0.23 s. The capacity of the log alone fell
  from 562,000-617,000 to 243,000 entries/s, and the leader's CPU time per entry there rose from 6 to 12 us. Sending stored bundles, or parts in parallel, was not tried.
- **Gain.** `restore-log` now continues after a pending checkpoint whose entries no mirror has. Four tests of that case and of lost seals keep their
  scenarios through readers that drop the records (`loseSealRecords`).
- **Limit.** Nothing is known if every node that holds the record loses it together with the group. A reader of the first release stores none.
- **Tests.** `TestCheckpointInFlightDuringARestoreGetsNoSecondRoot`, `TestLeaderPausedDuringAnOverrideSendsNoSecondRoot`, `TestLeaderOfALostGroupSignsNothingAfterALateRecord`
  and `internal/sequencer/sealrecords_test.go`. The simulation no longer excuses undelivered signatures, and `TestRollbackSeeds` delays messages and pauses leaders across recoveries.
  Records at first hid two mutations of the checks on mirrors, so half of its seeds now lose them. Even with backups between two rounds, few seeds expose ignored records.
- **On real processes.** 60 recoveries under 16 clients, each with a kill or pause in it: 21 restores of the sequencer, 19 overrides with a paused leader, 10 lost majorities and 10 restores of a
  shard. Proxies delayed 648 `add-checkpoint` requests until after them. All 1,427 checkpoints were prefixes of the final log, no landmark changed, no order had a second leaf, no
  certificate or published revocation was lost, and no log was abandoned. Without the fix, issuance stalled within 3 restores. An upgrade from the first release under that load failed no order.

Repeated on fe4b55a, with 24 restores of the sequencer, 30 overrides and 6 restores of a shard: 669 checkpoints, 4,743 certificates, 217 revocations and 86 landmarks showed none of those
faults, and the upgrade failed no order. That checker does not cover accounts or orders. Clients got `accountDoesNotExist` twice; the cases that were read followed a rollback of both a shard and the sequencer.
