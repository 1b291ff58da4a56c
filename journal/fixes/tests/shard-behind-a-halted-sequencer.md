# The simulation expected a shard to serve behind a halted sequencer

**Problem.** One of 100,000 new seeds, 2700000716, failed with "timeout until the shard group serves again". The sequencer was restored from a backup and overridden. Then the shard was restored too, together with an old
copy of the archive that both groups share. That took a second override of the sequencer, which then halted, because a mirror was ahead and a reader empty. A sequencer that has not passed its rollback check confirms no
shard's position, and the old archive could not either, so the shard served nothing.

**That is the documented behavior**, and the safe one: the shard might have lost accounts. `mtca admin recover` ends it, but the simulated operator only overrides, and a seed normally ends at a halt.

**Fix.** The timeout is no violation if the sequencer has halted and the shard gives that wait as its reason. The exception applies only after the whole timeout, so every other seed runs as before. The seed still checks that
the halt followed a loss, that the replicas agree, and that no signature conflicts.

**Not done.** Simulating `recover` would test that this shard then serves. On real processes, the end-to-end recovery tests cover that command.
