# A path MTU black hole prevented a handover

**Found by** an independent test of the handover of leaders (model-labelled). With the leader's packets above 1,400 bytes to three mirrors dropped, nothing was issued for 40 s.

**Cause.** The probes were small enough to pass, and failed uploads [do not count](../mirrors/probe-missed-mirror-that-cannot-cosign.md).

**Fix.** Every replica pads its probes with a header of 1,500 bytes. The transport uses no HTTP/2, so nothing compresses it.

**Cost.** Up to 3 KB/s from each replica to each mirror. A black hole only for jumbo frames is still not detected.

**Test.** `TestProbeFillsAPacket`.
