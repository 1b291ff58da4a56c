# A rate limit on consistency proofs failed a refresh

**Found by** an independent test of the public interfaces (model-labelled). With status 429 for only that path, `mtca snapshot` failed after
2 minutes, and had requested no tile.

**Cause.** The optional request was repeated until the backoff that all paths share had expired, which then refused the tiles too.

**Fix.** For this request, 429 counts as 503: it is not repeated, and its `Retry-After` delays the tiles by at most 5 s.

**Cost.** If the limit covers the whole server, the first tile requests can precede a longer `Retry-After`. Their own refusal is obeyed.

**Test.** `TestRefreshUsesTilesIfConsistencyProofsAreRateLimited`.
