# A cached account outlived a shard's restore

**Found by** independent tests of ACME and of recorded client histories (model-labelled). After a restore, one frontend ignored a new
deactivation or key change, and an update there wrote the old account back.

**Cause.** The cache kept its copy if the shard's reply had the same version number, and a restored shard uses those numbers again.

**Fix.** The cache always takes the shard's record, and reuses only the parsed key, if the key's bytes are equal. It costs one allocation per lease.

**Test.** `TestCachedAccountYieldsToAnotherWithTheSameVersion`.
