# Open: the CA waits behind a client with its address

**Found by** an audit of the limits in this journal (model-labelled), in [the shares of connections](connection-shares.md#what-failed), which has the run on real processes.

**Symptom.** Clients saturate 3 mirrors from the CA's address. After a change of leader, nothing is issued until they leave.

**Cause.** Until its first valid upload, a connection of the CA is known only by its address, which is preferred only while it holds few connections.

**Not tried.** A credential, which tlog-mirror lacks. Preferring the address without a bound would exempt those clients too.

**Test.** `TestKnownIssueCAWaitsBehindAClientThatSharesItsAddress` shows the cause on a listener.
