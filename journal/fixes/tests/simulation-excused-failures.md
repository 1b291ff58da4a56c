# The simulation excused needless failures, revocations and null entries

- **Found by** an independent review of the changed tests (model-labelled).
- **How it showed:** by reading. After a time jump of 8 hours any open order could fail, even one that was signed in time. Any entry
  could be revoked, even a delivered one, and the log could hold any number of null entries.
- **Cause:** the auditor knew neither an entry's run and outcome, nor when a leader had to sign it.
- **Fix:** it records the runs, their outcomes and each leader's first signatures, and requires a documented cause for each failure,
  revocation and null entry (docs/development/simulation.md, I5 and Revocation). The schedules of the seeds are unchanged, and none failed.
- **Limit:** the auditor does not see the record of a stalled round's signature, so it lets a new leader revoke such a round.
  Only `TestOrdersOutlastALongOutageOfMirrorsAndSequencers` checks that it does not.
- **Tests:** four mutations in `listTimeMutations`, from "order failed although signed in time" to "null entry without an order".
