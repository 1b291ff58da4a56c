# A blocked account key obtained certificates while a frontend lagged

**Symptom.** A frontend checks account keys against its copy of the blocked keys, which may be 20 s old. In that time a blocked key could complete an order. Beyond it,
the key could still read its account, its list of orders and its authorizations until the frontend reconnected.

[The first analysis](../../stale-revocation-state.md) looked only at rules for the frontend, and concluded that none can do better. That holds for reads, but not for issuance:
every entry passes the sequencer, which orders it against the revocation.

## Issuance

| Option | Result |
|---|---|
| The frontend asks the sequencer at each finalization | A linearizable read for each order on the only central role, and still a gap until the entry arrives. |
| The shard follows the blocked keys too | Another copy that can lag. |
| Each entry carries the first 8 bytes of the account key's hash | With 100 million accounts, about 2^37 generated keys give a collision, and revoking that key's certificate would stop a stranger's account. |
| Each entry carries the whole hash, and the state machine logs a null entry | Chosen. The check is one more map lookup beside that of the certificate's key. It adds 34 bytes to the issuance record and to the entry in a run. |

The hash is that of the key which the account has under the lease that covers the commit. Records of earlier versions have the zero hash, which is never blocked, so their commands replay as before.

## Reads: no design avoids the limit

Take a frontend F that receives no message from the sequencer or a current reader after time T. In one execution the sequencer is down, and in the other F is cut off and a key is blocked at T + 1 ms.
F's inputs are identical, so its responses are. The first execution requires the download of an issued certificate, and the second a 401. One of them must yield, or the
revocation must not be acknowledged until F's lease has ended, and then F must stop downloads at that time, which fails the first again. The same argument over a shorter time
applies to every request during an election. Asking the sequencer for each request was built earlier, and failed 354 of 360 downloads during an outage.

So the limit stays, and what it exposes is as small as that argument allows:

| Age of the list | A blocked key can | Harm |
|---|---|---|
| Up to 20 s; normally one round trip | Read its account, change contacts, create and validate orders | The account is unusable anyway, and the orders cannot become valid. |
| Beyond 20 s | Read finalized orders and certificates | The names and the certificate's contents are in the public log. |

Key changes, deactivations and revocations read the list linearizably, as before.

## The relay for the sequencer

Those linearizable reads failed on a frontend that was cut off from the sequencer alone, because only shards and readers had a route through another frontend. The sequencer now has one.
Its probe is `LocateSerial`, a linearizable read with a reply of a few bytes; `GetHead` would return the signed checkpoints four times a second to every frontend. Unlike a shard, the sequencer
never counts as down, because no request could go elsewhere.

**Tests.** `TestEntryReachesTheSequencerWithTheKeyOfItsAccount`, `TestEntryOfAnAccountWithABlockedKeyBecomesANullEntry`, `TestOutdatedBlockedKeysAllowOnlyFinalizedOrders`, `TestCallsToTheSequencerAreRelayed`.
