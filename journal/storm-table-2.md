# A fifth of the storm, on a fifth of 300 cores

## The question
Do machines of the full run's sizes serve their share of 50,000/s on 300 server cores, with 99% within 10 s, and if not, which role gives way first? That share is 2,000 orders/s for a frontend of 8 cores,
and 3,300/s for a shard machine of 5. And does the [changed procedure](storm-procedure.md) work there: generators that survive the mirrors' cut, and a cut whose time is measured?

One machine cannot tell, because its packets are nearly free, and they were a third of the cost in [the last run](storm-table-1.md). A shard needs three machines, so the smallest cluster with the full run's proportions
has three of them and five frontends, at 10,000/s.
