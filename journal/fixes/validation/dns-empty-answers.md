# DNS responses that counted as answers

Found by an independent test of the ACME state, and by a review of libraries (both model-labelled).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A name was certified against its CAA record, behind an Unbound with an `auth-zone`. | A referral was recognized only without the RA and AA bits. | NS records without an SOA record are a referral, whatever the flags. So is an empty response with neither bit. | `TestReferralIsNotAnEmptyAnswer`, whose three lenient cases are now strict |
| TXT and CAA records of an unrelated name counted. | Owner names were ignored. | Only the end of the chain of aliases counts. Any other such record fails the lookup: dropping it could leave "no CAA records". | `TestOnlyRecordsAtTheEndOfTheAliasChainCount` |
| Read, not seen: the SOA record of the alias's zone denied records at its target. | The same | The zone must contain the target, or the CA asks for the target. | `TestSOAOfAnotherZoneDoesNotDenyTheAliasTarget` |
| A label with a dot, or over 10 compression pointers, gave "malformed response". | Limits of `dnsmessage` | `miekg/dns` unpacks the records one by one. Its `Msg.Unpack` would accept a message that ends early. | `TestAliasesWithEscapedLabels`, `TestNameWithManyCompressionPointers` |

The cost is a few allocations for each record, which was not measured.
