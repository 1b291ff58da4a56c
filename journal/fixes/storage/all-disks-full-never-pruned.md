# Nothing is pruned while full disks stop issuance

**Found** during the fix for [one full disk](full-disk-never-pruned.md).

**Symptom.** Every copy of a log is on a full disk. Weeks after the retention period of the oldest segments, no node has pruned them, and none can write.

**Cause.** Pruning needs entries whose `notBefore` is past that period, and the CA can issue none.

**Tried.** A store whose write has failed pruned by the node's clock alone. It recovered, but with a clock far ahead it deleted all of its segments, the unexpired
ones too. That trades an outage for the loss of data, against the published rule of two clocks. A sequencer replica also prunes only after a flush, which needs space.

**Fix.** [Running time](../../running-time.md).
