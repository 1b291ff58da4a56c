# A mirror cosigned entries after a lost bundle

**Found by** an independent test of lost and damaged files (model-labelled). A tail file of over 64 MiB was deleted or damaged. The mirror cosigned 50 more
entries, and had none of them after a clean restart.

**Cause.** A start reads the tail file only up to the lost bundle, but only damaged segments stopped the signing. A rewrite of the file did not list the bundle for repair.

**Fix.** The rewrite lists it, and the mirror signs nothing until the repaired file is durable.

**Cost.** The mirror is missing from the quorum until a source supplies the bundle. Damage that nothing has read still acts like an old disk.

**Test.** `TestMirrorCosignsNothingAfterALostBundleUntilItsRepair`.
