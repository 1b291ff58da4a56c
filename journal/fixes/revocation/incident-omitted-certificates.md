# An incident omitted an order in progress and a wildcard

**Found by** independent tests of reported problems and of incidents (model-labelled). After `block`, `incident create --domain` and `incident revoke --all`, two certificates were still valid for the name:
that of an order which had been waiting for the mirrors, and a wildcard of the parent domain.

**Cause.** The search ended at the certified size, and compared only suffixes.

**Fix.** A search first waits until the sequencer has every order that a shard had finalized, and then reads all logged entries. Sets may contain uncertified entries, as single revocations could already.
A recovery repeats only revocations of certified entries, and would have dropped such a set as a whole, so it now keeps the certified part of a set or range
(`TestCertifiedMembersOfASetOrRangeStayDeferrable`).
Waiting for certification instead was rejected, because no incident could then be created during an outage of the mirrors. Incidents and audit searches share one test for names, which includes the wildcard.

**Cost.** A search needs every shard, or `--skip-backlog`.

**Tests.** `TestIncidentIncludesOrdersThatAreBeingIssued`, `TestIncidentSelections`, `TestDomainSearchFindsTheWildcardThatCoversIt`.
