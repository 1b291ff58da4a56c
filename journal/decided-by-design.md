# Reported faults that stay by design

A review of the project's own records (model-labelled) listed these.

| Report | Why it stays |
|---|---|
| With one of three replicas dead, a restarted one waits, although a majority has intact disks. | It cannot know that its disk is current. Letting the survivor vouch for it is unsafe: the two others may have committed in a later term while the survivor was cut off. |
| A compromised frontend, shard replica or sequencer replica can issue or fork. | A node that lies is outside the fault model. The log makes the result public. |
| An operator can run 3 of the mirrors. | Software cannot check who runs a server. Relying parties choose the cosigners that they trust. |
| A `keyCompromise` revocation that the account signs does not block the key. | The request does not prove possession, so it could block another subscriber's key. |
| The A-label of an emoji is accepted. | It is valid under UTS 46, and the first version issued such names. |
