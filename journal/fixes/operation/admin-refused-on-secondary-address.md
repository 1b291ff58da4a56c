# `mtca admin` was refused on the node's own machine

**Found by** an independent test of the public configuration (model-labelled), with a secondary address as `listen.status`.

**Cause.** The node requires equal source and destination addresses, and Linux chooses the subnet's primary address as the source.

**Fix.** The command binds its socket to the destination address. The node's check is unchanged, and there is no cost.

**Test.** `TestClientConnectsFromTheServersAddress`.
