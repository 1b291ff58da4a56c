> This entry describes the work that ended at 6414bd3 (recorded as ea7c5f9). That code is not in the product, except for fixes that other entries describe.

# Changing the voters under the restart rule

## Problem
A group's size was fixed, so a group of 3 could never gain the tolerance of 5, and a replica could move only by giving up its
redundancy. Raft's usual configuration change assumes that a disk never goes back. Here a replica may return believing in voters that
no longer exist, and the restart rule would ask them. docs/replication.md has the resulting protocol and its argument.

## Options
Nothing here was decided by measurement.

| Option | Outcome |
|---|---|
| The voters are those of the cluster file | Unsafe: files arrive one node at a time, and {1,2} of 3 and {3,4,5} of 5 are disjoint quorums. It is now a mutation, which the seeds find. |
| The library's configuration entries, applied from the log | Its argument needs a stored commit index, so that a candidate applies all changes but the last. This log stores none, and an old disk would lose it anyway. It also tells an old disk nothing before the replica has joined. |
| Joint consensus | Saves one step of 3 to 5, about 0.2 s, and doubles the cases of the restart rule and of the majority check. |
| **Committed entries, one voter at a time, and the newest known membership in every request and on disk** | Chosen. The library gets only `ApplyConfChange` calls. Learners are local to each replica, from its file. |

A command such as `add-member` lost to the cluster file, which nodes need anyway for addresses and authority. Two sources could disagree.

A disk from before the first change has no membership. Deriving it from the current file would be the first option again, and writing an
entry at the upgrade would halt replicas of the first release. So `mtca init` records the initial voters in the file when they first change.

## What the argument found
- **A removed candidate.** It may hold the forgotten vote of the restarted replica, and nobody asks it for its term. One more vote from
  a voter that had not heard of the removal gave two leaders in one term. So a query carries the membership, and a removed replica gets no vote.
- **An added voter that only the leader knew.** If that leader's disk then goes back, the new voter holds its vote and is not asked.
  Making the membership durable before it is sent does not help. So an entry first names the replica as joining, and the rule asks it.
- **A jump over several changes.** A candidate's votes from a group of 5 can be a quorum of a later group of 3. It now resigns.
- **Reused numbers.** All members that an old disk names may be new, empty machines. The rule also asks the voters of its own file. The
  price is that a full restart waits for a replica that was added but never started.

## What the seeds find
My first version checked only outcomes, such as lost writes and two leaders in a term. Of 400 seeds, a floor from the initial voters then
failed 1, and only by liveness: a wrong floor needs several further faults to lose a write. The seeds now compare each floor and term with what the
group had committed before that process started, and 60 seeds found that mutation and the first option as violations of I7.

With the outcome checks, 400 seeds did not find a change of all voters in one entry, a vote for a removed replica, or ignored memberships in
reports. The second has a fixed test. The other rules cover for the third, and I know no schedule that it fails alone. The joining step and the
resignation rest on the argument only. 60 seeds with the floor check did not find a replica that hears of no membership before it joins either.

## 100,000 seeds
Seeds 1 to 100,000 took 38 minutes on 8 cores, with 274,677 choices of voters, 22,975 retirements and 256,839 replaced disks, 18,945 of them with an old cluster
file. Four failed the floor check as I first wrote it: 78449, 78479, 85549 and 97644. In each, the restarted replica's own disk was not the corrupt one, and its round of
reports spanned the rollbacks of two others in turn, so the floor missed entries that it had not forgotten. The check was wrong. It now exempts that
case, and never the replica that was rolled back. With it the four seeds pass every other check too.

## Found later
Seed 201959, in a second run, found a real fault. The voters were 3, 4 and 6; 3 had lost its disk; and the operator gave the numbers 1 and 2 to new machines and made
4 and 6 standby. The initial voters were then all empty, and replica 1 took them for a new group. My first draft had asked all listed replicas in that case, and I had dropped
the condition as covered by the file's voters. A group is now new only once its standby replicas have reported too. Seeds 400,001 to 425,000 then passed.

The reload of a sequencer replica gained a second job, whose function replaced the one that passed on the peers. `TestGroupsGrowAndShrinkUnderLoad` found
it. The peers no longer go through the role's function.
