# A repeated `resume-account` or `unblock` undid a later command

**Found by** an independent test of accounts and orders (model-labelled). A frontend was paused, or lost a reply, during `resume-account` or `unblock`. The operator then
suspended or blocked again, with success. The first command was applied a second time, and the CA issued a certificate.

**Cause.** A suspension request had no precondition. A change of the rules recognized its own commit only if the stored list still equaled the one that it had sent.

**Fix.** A suspension request has the number of the last one that its command has read, plus 1. A request that confirms the current status takes a number too; without that, a resumption that
had timed out could still arrive after "was already suspended". The list of rules has the IDs of its last 256 changes. If those do not reach back far enough, the command fails.
`Account.Version` as the precondition was rejected, because the subscriber's own updates could then delay a suspension.

**Cost.** Up to 2.3 KB in each copy of the rules.

**Tests.** `TestRepeatedResumptionDoesNotUndoALaterSuspension`, `TestLateResumptionDoesNotUndoAConfirmedSuspension`, `TestRepeatedUnblockDoesNotUndoALaterBlock`.
