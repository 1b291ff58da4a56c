# A CA's wrong clock stopped a mirror

**Found by** an independent test (model-labelled), as two leads from reading. Both reproduced on real processes, with clocks an hour ahead.

| How it showed | Cause | Fix |
|---|---|---|
| A restarted mirror with one URL and no `peer_urls` cosigned nothing while that reader's clock was wrong. | One vote against one is no majority, although the reader knew that it was wrong. | Such a reader answers 503 for `/`, which is no vote. The mirror trusts its clock after 5 s, as if the reader were down. |
| With all clocks of one CA wrong, a mirror cosigned nothing for another CA. | The three URLs of the first outvoted the mirror and the second. | Among several CAs, the URLs of each share one vote. |

**Rejected.** Trusting the own clock in a tie: a mirror with a wrong clock would then sign post-dated timestamps against a right reader.
Omitting `Date`: fasthttp's option for that applies to the whole server.
The same 503 from mirrors (read, not built): mirrors that a CA's wrong clocks have outvoted could then never confirm each other again.

**Cost.** A mirror of several CAs without `peer_urls` needs answers from two of them to notice its own drift. A tie at the start still waits
if a proxy with a wrong clock sends the `Date`, or the reader is of the first version.

**Tests.** `TestHTTPReaderIgnoresTheDateOfStatus503`, `TestNodeWithAWrongClockRejectsOnlyWhatDependsOnTheTime`, `TestEachOfSeveralMirroredCAsHasOneClockVote`.
