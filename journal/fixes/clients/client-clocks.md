# Clients with a wrong clock

An independent test of the clients (model-labelled) found three faults. Each compared an expiry with one clock, without a margin.

| How it showed | Fix | Test |
|---|---|---|
| A client 2 minutes behind found no expired landmark, so its refresh failed. | Readers list landmarks until 6 hours after their expiry. | `TestClientWhoseClockIsBehindFindsAnExpiredLandmark` |
| A refresh during a forward step dropped landmarks that the client still requested. | The signed time of the revocation list limits the expiry. Beyond 2 hours the refresh fails, and keeps the file. | `TestClockThatIsAheadDropsNoLandmark` |
| A client 5 minutes ahead received the previous certificate in its last minutes. | The selector avoids a certificate in its last 6 hours. | `TestServerAvoidsACertificateThatIsAboutToExpire` |

The list of landmarks is 6 lines longer. A client with a snapshot from before a renewal gets the standalone form 6 hours earlier.
