# A frontend kept a relay whose reader was stale

**Found by** an independent test of the core (model-labelled), with three partitions. A frontend that reached no reader answered 503 to orders, although a third one reached a current reader.

**Cause.** [The search for a current reader](../overload/cut-off-frontend-made-orders-late.md) ran only while a direct reader answered.

**Fix.** It always runs, and its result is the preferred relay. The cost is a few more small calls a second while a frontend is cut off.

**Test.** `TestRelayToACurrentReaderReplacesOneToAStaleReader`.
