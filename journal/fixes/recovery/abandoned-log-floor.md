# A returning mirror kept its peers below the floor of an abandoned log

- **Found by** an independent test of restores and overrides (model-labelled).
- **Symptom.** Only one mirror had the last checkpoint, and the log was abandoned without it. After its return, each other mirror that
  restarted stayed "below its floor of 7" for that log. The next log issued.
- **Cause.** A peer's checkpoint raises the floor, and the CA lacks its entries.
- **Fix.** The mirror copies the entries from that peer and cosigns its checkpoint. It does so only if the floor exceeds a later sealed size, and it holds
  a checkpoint of a later log. In an open log, the copy could bind it to a branch that the CA does not continue.
- **Rejected.** Ignoring a checkpoint beyond the sealed size would let a mirror on an old disk cosign a smaller tree than before.
- **Cost.** Such mirrors end the abandoned log beyond the CA's readers, as the returning one does.
- **Test.** `TestMirrorCopiesTheEndOfAnAbandonedLogFromAPeer`.
