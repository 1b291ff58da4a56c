# A frontend that reached no reader stayed ready

**Found by** an independent check of recorded histories (model-labelled). It answered 503 to orders and downloads, and a load balancer would have kept sending it its share.

**Cause.** Only the loss of the resolvers or perspectives made a frontend compare itself with the others.

**Fix.** A frontend whose list of blocked keys is outdated is not ready while another one can issue. Usually that one now [relays its calls](../overload/cut-off-frontend-made-orders-late.md).

**Tests.** `TestFrontendWithoutReadersOrARelayYieldsToAnother` covers only the comparison, and passed when the status ignored its result.
`TestStatusOfAFrontendWithStaleBlockedKeysFollowsTheOtherFrontend` covers the status.
