# Public requests queued at a mirror's key

- **Found by** an independent test of the clients and connectors (model-labelled).
- **Symptom.** With a token that takes 25 ms for a signature, 100 `sign-subtree` requests a second made the mirror restart the token's process, and delayed orders by up to 17 s.
- **Cause.** The limit was a rate, whatever the key's speed. The excess waited in the token's queue, in front of the CA's checkpoints and within their timeout.
- **Fix.** One signature for the public and four for the exempt subtrees are in progress at most. The others wait outside the token, the public's for up to 1 s.
- **Cost.** With a slow key, public requests get 429 below 200 a second. Anyone can still ask for each exempt subtree of a checkpoint once, which delays the CA's two.
- **Test.** `TestPublicRequestsDoNotQueueAtASlowKey`.
