# Clients repeated requests on a dead connection

**Found by** an independent test of the clients (model-labelled). Behind a TCP load balancer, the node that held the connection was paused. `mtca request` failed at
its timeout, and `mtca monitor` stopped auditing the CA, although another node was ready.

**Cause.** Over HTTPS both used HTTP/2, where a timeout resets only the stream and the connection stays in the pool.

**Fix.** They use HTTP/1.1, as the sequencer does with mirrors, and so does `restore-log`. Pings were rejected: they add a timeout, and `logclient` also closes idle
connections to reach another reader, which a shared connection prevents.

**Cost.** Over HTTPS, one connection for each concurrent request.

**Test.** `TestRequestAfterATimeoutUsesANewConnection`, in `logclient` and `cmd/mtca`.
