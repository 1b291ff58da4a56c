# A site that blocked only the frontend got no final result

**Found by** a review of the design (model-labelled), and reproduced with three perspectives and a site that ignores the frontend's requests: the authorization was still `pending` after 90 s.

**Cause.** A check that passes at the perspectives counted as the CA's failure, and each poll started it again until the order expired. CAA checks had the same gap.

**Fix.** The shard stores when a check started. A period that ends 45 s or more later is final, unless the CA has evidence of its own fault. That is the third one, so a client that polls for 90 s sees the cause.

**Cost.** No probe can tell such a site from a broken path. An outage of that path alone for over 45 s now fails the challenge, as one of 18 s does without perspectives. Failing after the first period would
meet the 20 s of other broken sites, but would give up the evidence of the perspectives altogether.

**No earlier result.** For any such site there is a correct one behind a broken route that returns after 20 to 45 s, and the CA sends and receives the same packets in both cases until then. So a final result at 20 s fails that site. Successful
checks of other sites, or of the same one by another frontend, rule out only an outage of the whole uplink. A passing check elsewhere could replace this frontend's, but only if the frontends use different networks.

**Test.** `TestSiteThatBlocksOnlyTheFrontendFailsAfterMaxPathOutage`, `TestCheckThatPassesOnlyAtThePerspectivesBecomesFinalAtAnyFrontend`.
