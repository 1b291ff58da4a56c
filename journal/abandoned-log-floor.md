# Open: a returning mirror keeps its peers below the floor of an abandoned log

- **Found by** an independent test of restores and overrides (model-labelled).
- **Symptom.** Only one mirror had the last checkpoint, and the log was abandoned without it. After its return, each other mirror that
  restarted stayed "below its floor of 7" for that log. The next log issued.
- **Cause.** A peer's checkpoint raises the floor, and the CA lacks its entries.
- **Not fixed.** Ignoring a checkpoint beyond the sealed size would let a mirror on an old disk cosign a smaller tree than before. Copying
  the entries from the peer was not tried. The runbook removes that mirror from `peer_urls`.
- **Test.** `TestKnownIssueFloorOfAnAbandonedLogIsUnreachable`.
