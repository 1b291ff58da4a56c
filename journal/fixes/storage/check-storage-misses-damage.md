# `check-storage` said "No damage found" after the loss of confirmed data

**Found by** two independent tests, of the operator's tools and of the storage (model-labelled).

**Symptom.** Exit code 0 after a flipped bit in, or the loss of, a tail file, the last batch file, `events`, `head`, `state`, the
last Raft log file, a state marker or Pebble's `MANIFEST`; once for a mirror that had lost 60,400 cosigned entries.

**Cause.** Each append-only file ends at its first invalid record, since that may be an interrupted write. The check used the same
rule, and never read the files that say how much there should be.

**Fix.** It reads each role's record of what is confirmed, and requires the other files to reach it. A reader now stores its event
position in `head` for this. Nothing records the end of the Raft log, so there the check looks at the invalid record: an interrupted
append ends early or in zeros, and is not valid with one bit of its length flipped.

**Cost.** A reader writes `head` once more for each list of events, after it has published them.

**Tests.** `TestCheckStorageFindsCorruptionToEveryKindOfFile`, `TestTornWriteIsToldFromAFlippedBit`.

## What it does not report

It does not report `roots`, if
the segments supply it, `retention`, a missing `crls`, `copied-end`, a reader's `summaries`, which it derives again, missing seal records, and the loss of one of a mirror's logs together with its [`has-log-` file](../../../docs/reference/formats.md#mirror-state).
Nor does it report the loss of the newest Raft log files if the state database ends before them, which can follow a crash or a backup of a running node. That disk looks like an older one.
