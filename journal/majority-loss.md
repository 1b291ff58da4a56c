# Loss of a majority's disks

## Problem
The restart rule took the highest reported position as the floor. With two empty disks and a survivor that was behind, that was the
survivor's position. The group became ready without acknowledged writes, and a shard then reused sequence numbers.

## Options
| Option | Outcome |
|---|---|
| A flag for the first start, without which an empty disk never forms a group | Rejected: it changes every deployment, and a flag that stays in a unit file protects nothing. |
| Continue if the survivor was the last leader | Unsafe: the other two may have elected a later one while it was cut off. |
| **Count empty disks in the reports, and wait at a majority unless nobody has ever held an entry** | Chosen. |

An empty disk alone was not enough. A replica that had joined but not caught up reported a valid short log, and when the next disk was
lost the rule lowered its floor. It now stores that it is incomplete. My first version never waited, because it tested for term 0, and an empty disk starts
at term 1, index 1.

A test of the runbook (model-labelled) found the bug, and `TestMajorityOfEmptyDisksWaitsForOverride` shows it. The cost is that a restore of the
sequencer needs `override-floor` too.
