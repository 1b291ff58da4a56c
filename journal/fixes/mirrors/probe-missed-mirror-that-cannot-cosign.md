# A mirror with a full disk prevented a handover

**Found by** an independent test of the handover of leaders (model-labelled). With one mirror's disk full and the leader cut off from two others, nothing was issued for 40 s,
although both followers reached four mirrors that cosign.

**Cause.** A mirror that signs nothing still serves its checkpoint, so the leader's probes saw a quorum.

**Fix.** That response has the header `Mtca-Cosigning: stopped`, which fails the probe on every replica alike. Counting failed uploads was rejected: only the leader makes
them, so an outage of the mirrors would cause handovers that delay revocation lists. A mirror of another implementation, or an older one, sends no such header.

**Test.** `TestProbeFailsWhileAMirrorCannotCosign`.
