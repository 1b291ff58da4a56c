# The DNSSEC check rejected every real answer

Found by an independent test of the operator's tools, and by a review of libraries (both model-labelled).

- **How it showed.** A public CA never became ready with Debian's validating Unbound. A private CA used an Unbound without a trust
  anchor, and certified a name from a forged address record. A public CA kept a resolver whose answers for the root had become SERVFAIL.
- **Cause.** The parser called the root's SOA record malformed, and a failed check kept the previous state. The mocks had sent the
  AD bit without the record, and no test ran the public configuration.
- **Fix.** The parser accepts the record. A public CA uses a resolver only if the latest check had the AD bit. A private CA
  also uses one that cannot answer for the root, but only once it responds: before, one that was down at the start got queries unchecked.
- **Rejected.** Trusting a private resolver that serves an unsigned root with the AA bit. A local copy of the public root looks the same.
- **Cost.** One failed check (2 s, three transmissions) excludes a public CA's resolver, so it is then checked every second. A private
  network with its own unsigned root must sign it, or refuse queries for it.
- **Tests.** `TestOnlyAnUnboundThatValidatesTheRootIsUsable`, `TestResolverIsExcludedWhileItsRootAnswersFail`,
  `TestResolverThatWasDownIsCheckedBeforeUse`. `TestDeploymentPage` passed only through this bug; its resolvers now validate a signed root.
