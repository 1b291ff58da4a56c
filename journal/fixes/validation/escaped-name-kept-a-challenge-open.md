# A redirect to a host with punctuation kept a challenge open

**Found by** an independent test of the core (model-labelled). After a redirect to a host that ended in `;`, `'` or `)`, the challenge stayed `processing` as the CA's own failure.

**Cause.** The DNS library escapes those characters in a response's question, which then matched no query.

**Fix.** A lookup refuses every character that the library escapes, so the challenge fails with `dns`. This has no cost.

**Test.** `TestNameThatAResponseWouldEscapeIsTheDomainsFailure`.
