# A deleted directory of segments stopped a mirror

**Found by** an independent test of lost and damaged files (model-labelled). After `rm -r tiles/*` on three mirrors, nothing was issued until they restarted.

**Cause.** A mirror opened its store again only if `tiles` itself was gone.

**Fix.** Like readers and sequencer replicas, it does so whenever its recovery finds a path missing. It costs nothing.

**Test.** `TestMirrorRecoversFromTheDeletionOfItsSegmentDirectory`.
