# Accounts were stored on the wrong shard

**Found by** an independent test of the operator's tools (model-labelled), and by those of the protocols and of ACME. After two `[[shards]]` tables or two ports were exchanged, existing
accounts got `accountDoesNotExist`, and new ones were lost once the file was corrected.

**Cause.** An address stood for an identity: a client checked the host in the server's certificate, and not the node's name.

**Fix.** A client requires the name of the node that it means to call, before it sends anything, and a node refuses to start with
another node's certificate. `init --update` and a reload also refuse an address that belonged to another replica. The cost is that
two replicas cannot exchange addresses in one step, and that a certificate from another tool needs the node's name as its common name.

**Tests.** `TestRetiredRootLosesItsAuthority` (a reader is not accepted as a sequencer), `TestUpdateRejectsSwappedReplicas`.
