# A lagging reader denied tiles that exist

**Found by** an independent test of the clients (model-labelled): with two readers behind one URL, 4 of 6 audits reported `withheld_tile`.

**Cause.** A reader answered 404 for every tile beyond its own checkpoint, although another had published it. The monitor repeated a whole
bundle three times, and each attempt needed up to six requests to reach the current reader.

**Fix.** The reader asks the sequencer for a linearizable head, coalesced like the sealed size. It then serves the tile if it has arrived,
answers 404 beyond the certified size, and otherwise 503. At the CA's URL the monitor repeats each tile by itself, 24 times in all, and closes
idle connections in between, because a balancer may choose a reader per connection. A persistent 404 is still `withheld_tile`; a persistent 503 is
`unavailable`, which is a problem too.

A later independent test (model-labelled) saw `mtca build-landmark` fail on that 503 once in 118 runs, so the other commands now repeat a tile too, up to 8 times.

**Rejected.** Excusing tiles of a checkpoint younger than `--max-lag`: a busy log's checkpoint is always young, and `--once` would have to wait or miss
real withholding. The first version compared with the sealed size, which turned the 404 for uncertified tiles into 503.

**Cost.** A 404 for a tile takes a query, after up to 100 ms, and becomes 503 while the sequencer is down.
Real withholding at the CA is reported about 0.5 s later.

**Tests.** `TestLaggingReaderDeniesNoTileThatExists`, `TestLaggingReaderDoesNotCountAsWithholding`, `TestConnectionToALaggingReaderIsReplaced`,
`TestTileThatNoReaderServesIsAProblem`, `TestCommandsRequestATileAgainAfterALaggingReader`.
