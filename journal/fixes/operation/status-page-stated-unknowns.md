# The status page stated what it did not know

**Found by** an independent test in Chromium (model-labelled).

| Symptom | Cause | Fix |
|---|---|---|
| A certificate of another issuer showed this CA as its issuer. | The look-up fell back to the displayed CA. | The result is *unknown*, with the issuer that the certificate names. |
| With two CAs, a serial number silently meant the displayed one. | The same | It needs a selected CA, and the result names that. |
| After a change of the leader, paused mirrors had the size 0. | A new leader starts from 0. | The size is unknown. |
| The incidents vanished without a leader. | An error was an empty list. | The page keeps the last ones, and says so. |
| The base64 body of a key after a certificate was sent to the node. | The browser sent everything unless it saw a key's PEM label. | It sends only complete PEM certificates, or a short serial number. |

**Tests.** `TestStatusPageAttributesNothingToTheWrongCA`, `TestStatusPageSendsNoKeyAndShowsWhatIsUnknown`.
