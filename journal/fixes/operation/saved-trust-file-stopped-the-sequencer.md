# The saved trust file of a mirror's replacement stopped the sequencer

**Found by** an independent test of the operator's tools (model-labelled). A CA was activated during the 30 days before step 3 of "Replace a mirror". With the copy of `trust.json` from step 2, the sequencer replica did not start.

**Cause.** A replica needs the mirrors of that copy and the current CAs. `init --update` merged them only in an update that changed a CA's state.

**Fix.** It merges them whenever a replica's file has other CAs, and the runbook runs the update before the restart.

**Test.** `TestUpdateGivesTheSavedTrustFileOfAReplicaTheCurrentCAs`.
