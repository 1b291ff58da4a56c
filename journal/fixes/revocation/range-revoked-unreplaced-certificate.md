# A site's only certificate was revoked as replaced

**Found by** an independent test of incidents (model-labelled): with `revoke-range`, and with an incident after a change of the CA key. A later window also reset an incident's count.

[When a certificate counts as replaced](../../replaced-certificates.md) has the causes, the fix, its cost and the tests.
