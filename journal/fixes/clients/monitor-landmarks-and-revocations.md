# The monitor checked no landmark or revocation

**Problem.** `mtca monitor` audited checkpoints and entries only. A CA could withdraw a revocation, move a landmark, or serve CRLs that omit what its list revokes, and the monitor reported nothing.

## What to compare with

| Option | Result |
|---|---|
| Run a relying party's `UpdateSnapshot` in each pass | It is built to survive these faults: it adds back lost revocations and accepts changed landmarks. It reveals only a wrong landmark proof, and is used for that. |
| Keep the last signed list, and compare each new one with it | Chosen. The list has the landmarks too, and two signed lists are evidence for a third party. While the serial numbers are unchanged, a pass reads only the header. |

After a contradiction the monitor continues from the later list. Keeping the earlier one would make the problem last until the CA repairs it, but a changed landmark cannot be repaired, and for 7 days it would hide any second loss.

## No false accusations

Readers receive the list, the CRLs and the log independently, and a cache may serve an older version of each.

- Documents are ordered by their numbers, not by their arrival. The sequencer numbers lists and CRLs from one counter, so the higher one must contain the other's revocations.
- A landmark or revocation beyond every checkpoint is normal for a moment, and an entry can be revoked before it is cosigned. It counts as lag, with `--max-lag`.
- A CRL drops a certificate a day after its expiry, and the list days later. A missing serial number is a problem only if its entry is unexpired. Reading them all could take millions of requests after a mass revocation, so the newest 64 are read.

## Expiry is sampled

A landmark must outlast its entries, and the list may omit only revocations of expired entries. An exact check needs the maximum `notAfter` of each interval, but a landmark's
boundary is known only after its entries were audited. That means either a step function in the state, with up to 3,600 steps an hour, or reading the entries again. The monitor instead reads the last bundle below each boundary,
whose entries are the newest. That finds a wrong clock or a wrong rule, but not one long-lived entry in the middle of an interval.

The check at once rejected two of the monitor's own tests, whose landmarks were dated before their entries. It also accused a development cluster with
`--initial-log`, whose generated entries are unexpired but count as expired. An expired size inside the first landmark is therefore not checked.

**Tests.** `internal/monitor/statements_test.go`, `TestMonitorAcceptsTheRevocationsAndLandmarksOfARunningCluster`.
