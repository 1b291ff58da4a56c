# Damage that stopped a node permanently

Independent tests of the log and of storage (model-labelled) found three cases on real processes.

| Damage | Cause | Fix | Test |
|---|---|---|---|
| A sector of the Raft log gives EIO | Every system call error counted as temporary, so the read was repeated without end. The state database had the same mistake. | EIO in a read is damage. The replica copies a healthy group's data, and without one tries its own files again. | `TestUnreadableFileIsReplaced`, `TestGroupResumesWhenAllItsDisksAreReadableAgain` |
| `owner.json` is truncated | The node repaired one bit, and otherwise exited. The restart rule made its peers wait too. | It sets its data aside and starts empty. | `TestDataWithCorruptOwnerStampIsSetAside` |
| The directory `segments` is missing | Only a new store created it. | Opening creates it. | `TestStoreOpensWithoutSegmentsDirectory` |

Writing a new stamp over the old data was rejected, because that data may be another node's. The cost: one EIO makes a replica copy its group's state.
