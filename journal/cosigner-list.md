> This entry describes the work that ended at 6414bd3 (recorded as ea7c5f9). The product reads the list in a later form ([further-mirrors.md](further-mirrors.md), [mirror-of-many-cas.md](mirror-of-many-cas.md)).

# Chrome's list of cosigners

Chrome's policy requires uploads to all of its active mirrors within 72 hours of a change. Mirrors were in the cluster file only, where a change needs the
offline root key, a restart of the sequencer and, for relying parties with a quorum, 37 days.

| Option | Result |
|---|---|
| Import the list into `[[mirrors]]` | The quorum must be a majority of them, so every new candidate would change it, and `trust.json` would pass on a list that Chrome forbids other clients to use. |
| The sequencer downloads it | The holder of the CA key would depend on one more outside service, and replicas would change at different times without a record. |
| Local files, read at a reload, beside the quorum | Chosen. Listed mirrors get uploads, and each round also needs one usable mirror of another operator. |

The leader's state is parallel to the list of mirrors. Instead of editing it in place, a reload starts it again from the applied state, as a move to the
next log does. The check for a rollback counts only the quorum, so an outage of Chrome's mirrors does not stop CRLs.

The published schema was not available. The members follow a stored copy of the list from July 2026, the root program's own page that renders it, and
Boulder's parser. None of these shows a signature or the form of `safe_to_prune_before`.
