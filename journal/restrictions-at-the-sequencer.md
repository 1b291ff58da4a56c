# A second holder of key changes, deactivations, suspensions and rules

- **Problem.** After the loss of a shard and its WAL archive, `recover` continued from a backup in which a replaced key and a deactivated account obtained certificates. The second
  release had copied every account to the sequencer. [That was deleted](recovery-without-merging.md#the-copy-of-the-accounts), because each registration paid two more commits for it.
- **Decision.** Copy only *restrictions*: the changes whose loss lets someone obtain a certificate. They are rare, and their replies already wait 2.2 s for the frontends' leases, which hides the copy.

A restriction's command marks its record. The leader numbers the marked records, and sends each active CA's sequencer those beyond that sequencer's last number. The history check compares
that number like the position in the log. After an override it fetches the later records, and takes each one whose number exceeds the record's own.

| Option | Verdict |
|---|---|
| Another shard as the holder, like the witnesses of keys | A CA with one shard has none, and one store usually archives all shards. |
| The frontend writes the copy | If it dies in between, the retry sees a deactivation without a copy. |
| Only detect the loss, and disable every account | Locks out all subscribers for a few changes. |
| Revive the earlier copier: pending set, Raft positions | Its positions depend on a lineage that forgets. It knows one CA, and repeats nothing that the sequencer has lost. A cursor at the sequencer does both. |
| Number a restriction in its own command | My first design. A shard whose archive was rolled back with it accepts suspensions until the sequencer responds, and their numbers would hide the loss. Replicas that apply an earlier release's command after the upgrade would also count differently from the others. |
| Reply after 2.2 s, with or without the copy | A shard that is cut off from the sequencer would confirm changes that have no second holder. Chosen only for suspensions and rules, which an operator must be able to change during an outage. |

## Cost

- A registration, a change of contacts and an order have no further command or message. While a copy is outstanding, the read of an account that was ever updated has one more point read.
- A restriction costs two more commits of its shard and one of each sequencer, shared by all restrictions of that moment. The sequencer keeps the account's record, contacts included, and one list of rules.
- While a shard reaches no sequencer, or has not completed its history check, an account with a new key change or deactivation gets 503. The frontend already needed a sequencer for both.

## What is still lost

- A suspension or a rule from a time without a sequencer, if the shard and its archive are lost before that returns.
- Everything, if the sequencer and its archive are lost at the same time. A sequencer that loses the copy alone gets it again within 2 s of serving.
- Registrations and contacts since the backup, unless the account had a later restriction. They permit nothing.
- Restrictions from before the upgrade, for a backup that is older than they are.
