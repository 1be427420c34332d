# row-availability: A row's availability counts chance runs of sampled loss as outages

State: open.

It is what is left of [office-8](office-8.md), which a model tester found. A path loses 2 of its 8 packets in every second, and is sampled 1 in 16. One run of 10,000 s gave a summed row with 23 outages and 144 unavailable seconds. `path_unavailable_seconds_total` counts such time too.

The manual defines a failed second by its samples, and the row follows that. It is still a wrong answer about the path, which never lost over a quarter of a second's packets, and it disagrees with the report.

**Cause.** Three lost samples in a row make an outage, however often the path loses one.

**Tried.** Reports and incidents were fixed, by weighing a run against the lone failed seconds around it. Nothing was tried for rows: they are final, exported copies must verify, and a row would then depend on seconds outside it.

**Test.** `test_row_availability_counts_no_outage_where_no_second_lost_over_half`, expected to fail.
