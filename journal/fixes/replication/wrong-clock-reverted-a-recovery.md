# A clock that was ahead reverted a later recovery

**Found by** an independent test of copies and overrides (model-labelled). One replica started with its clock an hour ahead. Within that hour the shard was recovered,
and then its lost archive or a lost disk returned and replaced what it had acknowledged since.

**Cause.** A history's first term came from an unconfirmed clock, and the higher term counted as the later history.

**Fix.** Only a confirmed clock gives a term, and an override outranks a history that does not know it; see [the design](../../unchecked-histories.md).

**Cost.** A replica with an unconfirmed clock delays a restart of its whole group by 2 s, and rejects an override.

**Tests.** `runRecoveryAfterWrongClock` in `TestArchiveSeeds`, `TestOverrideOutranksTheTermsOfWrongClocks`, `TestHistoryFollowsOnlyAConfirmedClock`,
`TestOverrideNeedsAConfirmedClock`. The 40 default seeds pass with only the first half of the fix removed, so that mutation names a directed test.
