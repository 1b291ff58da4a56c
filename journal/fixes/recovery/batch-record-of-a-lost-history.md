# A returning disk kept a batch record that its group had lost

**Problem.** In seed 2800000928, one of 100,000 new ones, a sequencer replica halted for good with "batch record [48, 53) does not follow the stored records, which end at 52". The other two kept issuing.

**Cause.** The group and its archive were rolled back by three entries, which nothing could detect, and the group certified the same log entries again in other rounds. Then a disk from before the loss returned. Its state database
preceded the lost entries, so Raft simply replaced them in its log. But its batch records are outside that database, and still had one of the lost history. A differing record was replaced only below the end of a snapshot's copy.

**Fix.** Each committed record is compared with the stored one at its index, if there is one, and replaces it and its successors if they differ. That costs one read for each record in a replay, and nothing otherwise.
