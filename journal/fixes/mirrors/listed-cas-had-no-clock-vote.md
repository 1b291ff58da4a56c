# Listed CAs and mirrors had no vote on the clock

- **Found by** an independent test of the mirrors and their storage (model-labelled).
- **Symptom.** A mirror whose CAs all came from `cosigners.json` cosigned 365 days ahead. With one table and one listed CA, the first one's wrong clocks stopped the second.
- **Cause.** The clock's peers came from the tables only, once at the start.
- **Fix.** They come from all accepted CAs, and follow each reload.
- **Cost.** One request to each listed server at a start, and after a step of the clock.
- **Test.** `TestMirrorComparesItsClockWithAListedCA`.
