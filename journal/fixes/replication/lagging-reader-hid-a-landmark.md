# A lagging reader hid a landmark from build-landmark

**Found by** an independent test of recent fixes (model-labelled). Behind a round-robin load balancer with one reader cut off, 8 of 16 runs of
`mtca build-landmark` failed with "no active landmark covers the certificate".

**Cause.** Only tiles were [requested again](lagging-reader-denied-tiles.md). A lagging reader answers 200 with old landmarks and an old checkpoint.

**Fix.** The same attempts apply to landmarks that end before the certificate, and to a checkpoint that ends before its subtree. Each request
is repeated by itself, because under strict alternation every repetition of the whole command would meet the lagging reader.

`mtca snapshot` is unchanged: it keeps its file and reports `ErrBehind`, as documented.

**Cost.** Before its landmark exists, a certificate takes 8 requests to fail instead of 1.

**Test.** `TestBuildLandmarkSucceedsBesideALaggingReader`.
