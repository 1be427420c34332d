# thin-catch-up: on the thinnest links, the backlog of a 30 s cut takes over a minute

State: fixed.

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

That left 4 Mb/s at 92 s, where headers are most of a batch and shedding more gains little.

**Second fix.** A chunk there was half a window, so that pings would fit beside it. Pings now take their room from the chunk ([thin-8](thin-8.md)), and a backlog on a link that loses nothing goes in chunks of 60%.
The same case at 4 Mb/s then took 42 and 44 s.

**Failed attempt.** Larger chunks at all times. After a brief cut a resent chunk comes with a ping's resends and their acknowledgements, which took 10 Mb/s to 1.17%.

**Cost.** A cut during a catch-up, on a share under 100 kb/s, may by reading take one window a tenth further than before.

**Left.** A probe that does not shed may use up to 92% of its rate, and `plan` prints its time ([core-5](core-5.md)).

**Test.** `ThinnestLinks/SheddingTest`, now down to a share of 40 kb/s.
