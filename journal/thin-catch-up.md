# thin-catch-up: on the thinnest links, the backlog of a 30 s cut takes over a minute

State: open. It is about twice as quick as it was.

A model tester saw it in the control of [settings-9](settings-9.md): two probes on 12 Mb/s had not sent the backlog of 45 s after 230 s.

**Cause.** When a report ended within a turn, the next was charged a whole segment's headers, 99 bytes, though it shares the segment and needs 11. That took up to a quarter of such a link.
And a probe that sheds there was left all of its budget, in the belief that the budget had room for a backlog.

**Fix.** The next report pays only its framing, and such a probe sheds to 80% of its room for records. That costs it up to a fifth of its samples.

Seconds until the backlog of a 30 s cut was sent, over real TCP in namespaces, by one probe that sheds. One run each.

| Link | Before | With the framing | With both |
|---|---|---|---|
| 10 Mb/s | 52 | 49 | Not run |
| 6 Mb/s | 109 | 71 | 63 |
| 4 Mb/s | Over 240 | 110 | 92 |

**Left.** At 4 Mb/s headers are most of a batch, so shedding more gains little. A probe that does not shed may also use up to 92% of its rate ([core-5](core-5.md)).

**Tests.** `ThinnestLinks/SheddingTest`. What is left: `test_the_thinnest_link_sends_the_backlog_of_30_s_within_60_s`.
