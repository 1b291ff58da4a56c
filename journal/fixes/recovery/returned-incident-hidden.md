# A returned incident was hidden by a later one of its name

**Found by** an independent test of the recovery's fixes (model-labelled). After `recover --without`, the operator created an incident with the lost one's name, and then the reader returned.

**Cause.** `repeatRenewalWindow` omits the check of the name, and `findIncidentWindows` keeps one set for each name. The third release lost the incident altogether.

**Open.** The repeated incident needs another name.

**Test.** `TestKnownIssueReusedNameHidesAReturnedIncident`.
