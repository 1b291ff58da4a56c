# A test's client used the directory of an earlier cluster

**Problem.** `TestDNSPersist` failed once in CI: acmez reported that the CA had not offered dns-persist-01.

**Cause.** acmez caches directories by URL for the whole process, and tests reuse ports. With the `caaIdentities` of an earlier cluster, it discards a dns-persist-01 challenge whose issuer is not among them.
Filling its cache with such a directory first reproduces the exact error.

**Fix.** The test's directory URL has a random fragment. Its assertions are unchanged.
