# Where the operator's rules are stored

**Problem.** A customer's rate limit or a blocked name needed the offline directory, `mtca init --update`, a copy to each frontend and a reload: 40 steps in a trial as an operator (model-labelled).
An [earlier version](incident-tools.md) kept overrides on the first shard, which each frontend polled. That is too weak for blocks: a frontend that starts while that shard is down would issue for a blocked name.

| Option | Result |
|---|---|
| The first shard, and no issuance before it has answered | One dead shard stops every restarted frontend. |
| A copy on the frontend's disk | An old or empty disk issues for a blocked name. |
| Events of the sequencer, as for compromised keys | Readers would store account IDs and comments, for good. A frontend may lag by 20 s, and by longer during an outage of the log. |
| **The whole list on every account shard, with its version in each account reply** | Chosen. |

Every order is authenticated with an account that its shard returned within the last 2 s. A frontend that sees a higher version there loads the list before it uses the account, so the lease on the account
is also one on the rules. That needs no poll and no condition at the start, and costs one integer for each account read. The command waits for the leases to end, as a deactivation does.

The probes of the routes carry the same version, so a frontend notices a shard that missed or lost a list, and copies it there. Versions follow the clock, so that a restored first shard cannot reuse one.

A suspension is a flag of the account, which the shard withholds until the leases have ended. It has its own command, because a subscriber that keeps changing its contact could delay an update with a precondition.
