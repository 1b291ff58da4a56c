# The full storm on the final code

## The question
Since [the last run](storm-table-4.md), fixes have changed the main job's path: each validation closes its connection again, congested links move leaders, the throttle starts differently, and the memory of shards and readers has new bounds.
Does the storm still keep 99% within 10 s, and is memory flat now? Memory rose only after millions of renewals, and leaders moved only between machines, so one machine cannot tell.

Afterwards, a part of the same cluster is offered 1.5 times its capacity, which has been measured only on one machine.
