# Where the status page's history lives

The page must plot rate and latency as soon as it opens, for the whole cluster, and cost nothing while nobody looks.

| Option | Outcome |
|---|---|
| The serving node samples all nodes on a timer. | Not built: every node would poll every other one for nobody. |
| The browser samples counters and keeps the history. | Not built: the plots are empty when the page opens, which is usually just after an incident. |
| Each frontend counts downloads in a ring of 121 histograms, indexed by the clock. | Chosen: one increment per certificate, 35 KB per frontend, no timer. The history of a frontend dies with it. |

The ring has since moved to the shard replicas, which count each order once ([health.md](health.md)).

The histograms have 70 buckets that grow by 15%, because the Prometheus histogram has only 13 and no time axis. The first
version reported each quantile as its bucket's upper bound. In the first screenshot the p99 line was a staircase between
379, 436 and 501 ms, and always too high, so quantiles are now interpolated.

Other changes that came from looking at screenshots:

- A certificate from an idle CA is alone in its subtree, so its standalone proof has no hash, and the drawing was one
  unexplained box. A pasted certificate now shows the log's landmark-relative proof too, and the caption says why.
- One certificate in ten minutes was a dot of 2 pixels in the latency plot.
- The font turned the `x` of `0x1000` into a multiplication sign.

# The fixtures and the date

A stored cluster ages: TLS certificates expire after 2 years, ACME stops serving a certificate after 7 days, and CRLs
drop it a day later. So the archive has no TLS files (the test takes those of a new cluster), and the test reads entries,
batch records, landmarks and revocations through the look-up of the status page, which answers for expired entries too.
A running cluster repairs from its peers whatever a node cannot read, which would hide a broken format, so the test runs
`check-storage` on every directory first.

With a copy of the toolchain whose `time.Now` adds an offset, the test passed 400 days before the fixture's date, and 12
and 4,500 days after it.
