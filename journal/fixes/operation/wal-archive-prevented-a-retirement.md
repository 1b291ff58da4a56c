# A WAL archive prevented the retirement of a CA

**Found by** an independent test of the operator's tools (model-labelled). The first of two archive nodes stored only the first CA's sequencer. `init --update` rejected that CA's retirement, whether the entry was kept, emptied or removed.

**Cause.** An entry could name only the groups of active CAs. Without a group it would be a second default, and its removal would rename the next node.

**Fix.** An entry may name the sequencer of a retired CA.

**Test.** `TestCAWithItsOwnWALArchiveCanRetire`.
