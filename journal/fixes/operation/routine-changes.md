# Faults in the runbook's routine changes

**Found by** an independent test of the operator's tools (model-labelled). None needs a fault, except the first.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A node with a new certificate stayed excluded while a sequencer replica was dead. | Only that replica could withdraw its refusal of the old certificate. | A new certificate clears the refusals. | `TestNewCertificateEndsTheExclusionOfTheEarlierOne` |
| Removing the first frontend excluded all others. | Names follow positions, and the shift counted as replacements. | The check of order covers every role. | `TestUpdateRejectsTheRemovalOfAFrontendThatIsNotLast` |
| Clients rejected new certificates after a late publication of `trust.json`. | Any `init --update` gave the sequencer the unpublished policy. | Only the operator replaces the sequencer's copy. | `TestUpdateLeavesTheSequencerThePublishedPolicy` |
| Status pages called valid certificates invalid after a mirror's replacement. | They kept the policy of their start. | They follow a reload. | `TestReplaceMirror`, subtest "status page follows the reloaded policy" |
| `rotate-tls retire-roots` failed challenges in progress. | Calls were repeated before the reconnection. | The repetition waits 0.5 s. | `TestCheckSurvivesTheLossOfAllConnections` |
| Handshakes failed after a new host in `acme.url`. | The generated certificate stayed. | It is issued again, unless the operator supplied it. | `TestChangedHostRenewsOnlyGeneratedPublicCertificates` |
| A path in `acme.url` or `log.url` gave 404. | The servers ignored it. | They remove it, if no proxy has. | `TestPublicURLsMayHaveAPath` |

Three were errors of the runbook. It allowed a redirect at an old log URL, which tlog-tiles forbids. It did not stop a running leader before
its replacement. It said that a replaced perspective is not ready, although a perspective calls nobody who could tell it.
