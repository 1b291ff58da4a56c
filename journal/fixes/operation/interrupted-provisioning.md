# An interrupted `init --update` or `rotate-tls` could not be repeated

**Found by** an independent test of the operator's tools (model-labelled), which killed the commands while they wrote. The repeated
`init --update` did not list the files of the first run, so those nodes kept the old policy. After `add-root`, the root and its key did not
match, and both commands failed from then on.

**Cause.** The commands replaced file after file, and computed the list by comparing with the disk.

**Fix.** They first store the whole change in `provisioning/pending.json`, and the next run of either command completes it. Once the files
are in place, only their paths stay there, until the command has printed them.

**Cost.** One more file in the offline directory. It holds new private keys while a change is incomplete, and has mode 0600.

**Tests.** `TestRepeatedUpdateListsTheFilesOfAnInterruptedOne`, `TestRotationContinuesAfterARootWasWrittenWithoutItsKey`.
