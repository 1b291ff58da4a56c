# Two test runs shared one SeaweedFS

**Found by** a run of `TestEveryNodeRecoversFromFaultsUnderLoadWithPruning` beside another run in its own network namespace. The bucket answered with "internal error", and `weed` logged "mismatching cookie".

**Cause.** The services of `weed` call each other through Unix sockets in `/tmp` that are named by port. Port reservations hold only within a network namespace, so the two servers replaced each other's sockets.

**Fix.** `s3test.Start` also locks a directory in `/tmp` for its ports, and otherwise reserves the next range. It costs nothing in the product.

**Test.** None in the repository, because it needs two namespaces. Three concurrent runs of the tests of `s3archive` in separate ones pass.
