# A repair waited for a checkpoint that waited for the repair

**Found by** an independent test of the operator's tools (model-labelled), by reading. It was reproduced with a test server as the source.

A restored sequencer replica with a damaged segment cannot give its log to the empty ones. If the readers lack the segment, only mirrors have it.
A restarted mirror serves tiles, but answers 503 for its checkpoint until the sequencer runs.

**Cause.** A repair authenticated tiles against the source's checkpoint.

**Fix.** After such a 503 it uses the store's own root at the end of the damaged entries. That needs partial tiles of that size, which Heliotrope serves.

**Test.** `TestRepairNeedsNoCheckpointOfItsSource`.
