# An idle frontend refused orders for 13 s after an overload

**Found by** the script of an independent test of admission (model-labelled). For 80 s, 24 busy loops share a frontend's core under 700 orders/s. Afterwards it refused
orders for 13 s while it used half of one core. 58bd425 did so for 1 s.

**Cause.** The [rate ceiling](flood-after-a-stall.md) took every idle CPU for a stall, and so rose by only 10% a second.

**Fix.** Each certified order returns its cost to the ceiling. During a stall there is none, so the ceiling holds as before: in 16 runs of the model with a flood and a short fault, the
other accounts missed 6,347 orders instead of 6,307. My first version counted committed entries, which continue while the sequencer stalls.

In the next run the refusals lasted 5 s, with a busy CPU.

**Cost.** A flood whose sites answer slowly reaches its number of orders in progress sooner. That was not measured.

**Test.** `TestRejectionsEndSoonAfterASustainedCPUShortage`.
