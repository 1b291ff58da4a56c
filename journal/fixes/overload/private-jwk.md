# An unsigned request cost 60 ms of CPU time

**Found by** an independent test of the protocols (model-labelled). Twenty revocation requests a second, each with a private RSA key as its `jwk`, used up a frontend's CPU.

**Cause.** go-jose validates a private key while it decodes it, with an exponentiation whose size the sender chooses. The frontend refused the key only afterwards.

**Fix.** `decodeJWK` refuses the member `d`, which selects that path, before go-jose sees the key. It costs nothing.

**Test.** `TestPrivateJWKIsRejectedBeforeItIsDecoded`.
