# A retired mirror stayed a peer

**Found by** an independent test of the operator's tools (model-labelled).

**Symptom.** After one mirror had been replaced, three emptied mirrors of a pruned log never recovered: 2 peers confirmed the skip, and 3 had to.

**Cause.** A replaced mirror keeps its entry in the cluster file, and so stayed in each `peer_urls`, whose length sets the threshold.

**Fix.** From 37 days after its `until`, `mtca init --update` removes it there, and keeps the operator's other edits. `restore-log` and `next-log --abandon`
stop asking it once the sequencer's `trust.json` omits it too. The runbook's last step now restarts the mirrors.

**Test.** `TestUpdateRemovesARetiredMirrorFromThePeers`.
