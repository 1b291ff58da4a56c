# One unreadable block stopped a mirror, reader or sequencer replica

**Found by** two independent tests, of the storage and of the core (model-labelled).

**Symptom.** With one block that gave EIO in `tail`, `roots`, `manifest`, `state`, `head`, `events` or a batch file, a mirror or
replica retried for ever, and a reader exited at each start. The same block with wrong contents was repaired in seconds.

**Cause.** Only reads of sealed segments counted EIO as damage.

**Fix.** An unreadable block reads as zeros, so the existing checksums and repairs apply. That is not enough for a file that is
written in place, because a partial write first reads the block. `durablefile.ReplaceUnreadable` copies such a file before it is
opened, and the repair of a batch file now writes a new one.

**Cost.** A start reads the last batch file, the event file and `roots` once more.

**Tests.** `TestUnreadableBlockInAnyFileIsRepaired`, `TestUnreadableBlockIsRepaired`.
