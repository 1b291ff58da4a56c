# A reload accepted another key for a further CA

**Found by** a model's reading of the code, as a lead of an independent test. An output directory that is restored from a backup without the reserve generates a new key for its ID.
The nodes loaded it, although relying parties have the earlier one.

**Cause.** A reload compared only the key that identifies the node's data.

**Fix.** It compares the key of every CA that both trust files have. A node that restarts has nothing to compare with.

**Test.** `TestReloadRejectsAnotherKeyForAFurtherCA`.
