# A new sequencer replica dropped the earlier mirror policy

**Found by** an independent test of the operator's tools (model-labelled). A replica that was added late in a mirror's replacement, by growth or by a CA's activation, issued
certificates of which about half failed with the `trust.json` that relying parties could still have.

**Cause.** `init --update` gave a new replica the newest trust file. Only the existing replicas kept the published one. An existing replica whose directory was moved away got the newest one too.

**Fix.** Every sequencer replica gets the mirrors of its own trust file, or else of another replica's. If no such file is left in the output directory and a mirror has been replaced, the update
fails and asks for one: it cannot know when the operator published the new policy.

**Test.** `TestNewSequencerReplicaKeepsThePolicyOfTheOthers`.
