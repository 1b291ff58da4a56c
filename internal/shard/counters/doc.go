// Package counters is the part of a shard's replicated state that enforces rate limits (journal/rate-limits-in-shards.md).
// It knows keys, limits and events, but no accounts or orders.
//
// # Model
//
// An event is a set of quota requests. Each names a counter by its key, and carries the limit, Count events per Period, so
// the table has no configuration. A counter is one expiry time (generic cell rate algorithm): an event postpones it by
// Period/Count, and is rejected if the expiry would then be more than Period away. [Table] describes the other records.
//
// # Invariants
//
//   - An event is atomic: all of its quota requests take effect, or none.
//   - A repeated event with an ID is granted and not counted again, for as long as its receipt or reservation lasts.
//   - Results depend only on the applied commands. The clock is the shard's replicated time without its steps in either
//     direction, so it never decreases.
//   - An expired record has no effect on any result, so replicas may remove it from memory at different times.
//   - Every unexpired record is both in memory and in the database, and changes in the batch of its command. No command
//     reads the disk, and a table that was loaded again gives the same results.
//   - A changed limit keeps the number of counted events (computeRemaining).
package counters
