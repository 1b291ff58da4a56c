# A listing that included its start pruned the new snapshot

**Found by** an independent test of object stores (model-labelled). In a versioned bucket of SeaweedFS 4.18, a shard started 86 generations in 10 s, was reported as complete in between, and could not return from empty disks.

**Cause.** That service also lists the key `start-after`, unlike S3. Pruning deletes what follows the new manifest, and so deleted that manifest and the first log object that it needs.

**Fix.** The bucket's client drops each key up to `start-after`, so all callers get the contract of `Store.List`.

**Test.** `TestListingOmitsStartAfterOnEveryService`.
