# Connections outlived a retired root and an expired certificate

**Found by** a review of the libraries' use, and reproduced by an independent test of the operator's tools (both model-labelled).
After `retire-roots`, nodes kept calling a node with a certificate of the old root.

**Cause.** TLS checks a certificate only in the handshake. A reload checked incoming streams again, and nothing checked outgoing ones.

**Fix.** One authorizer serves both directions ([machine-identity.md](../../machine-identity.md)). It also checks the expiry, and runs
every 2 s. Its first form ignored the expiry, so that an expired certificate survived even a reload. It verifies no signature.

**Tests.** `TestRetiredRootLosesItsAuthority`, `TestStreamEndsWhenEitherSideLosesItsAuthority`. An audit of the tests (model-labelled) found that
neither covers the node's check of its outgoing connections. `TestNodeStopsCallingAPeerWhoseCertificateExpires` does.
