# A mirror confirmed a deleted log from memory

**Found by** an independent test of lost and damaged files (model-labelled), as a lead from reading. On real processes, mirrors without their tail files or
without an idle log were still ready after 75 s, and the CA counted them as complete.

**Cause.** The CA probes idle and closed logs with an empty `add-entries`. For a checkpoint that it had cosigned, the mirror repeated the signature
without a synchronization, which is what notices deleted files.

**Fix.** It synchronizes the store and looks for `state` first. The existing recovery does the rest.

**Rejected.** A timer in the mirror. It would also close a deleted log that no CA uploads any more, whose memory and open files may be the last copy.

**Cost.** Five `stat` calls per probe. No fsync, unless entries are pending.

**Test.** `TestMirrorReplacesDeletedFilesOfAnIdleLog`.
