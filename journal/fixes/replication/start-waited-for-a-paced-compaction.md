# A restarted replica waited for a paced compaction

**Found by** two storms on separate machines. The killed sequencer replica logged nothing for 29 s at 40 million entries, and for 21 s at 7 million, before it joined its group. Its cores were 80% idle.

**Cause.** Pebble's `Open` starts a compaction that is due, and waits for it before it looks for obsolete files. [The pacer](background-work-in-step.md) limited that compaction to 2 MiB/s. A replica that is killed under load has one due
whenever one was running. The test shows this wait; that it is the whole of the storms' is an inference from the sizes and the idle cores. I had first suspected the number of small files, and a cold page cache.

**Fix.** The pacing starts when `Open` has returned. Shards share the code.

**Test.** `TestOpenWaitsForNoPacedCompaction`, which waited 1 s for 2 MiB.

**Cost.** None. The start still waits for that compaction at full speed.
