# K54: The stream did not say what older `wan` rows lack

State: fixed.

Found by the project's own reading. That `wan` rows omit tunnelled traffic, with its share beside them from 1% up, is as promised. So is the metric, which is an estimate.

**Cause.** The stream gave the share of the newest ten seconds, as they were up to a minute ago, whatever time its page had. A reader who began in the past, or fell behind, got no word of a tunnel that had gone since.

**Fix.** A page that is read from the cluster gets the share of its rows that are over 15 s old, and a first page that of all the time before them too. The newest seconds' share is at most 10 s old.

**Cost.** One more query for each such page, and twice as many for the newest seconds, both only with `segment=wan` in a network with edges.

**Left.** Live pages lack the share for up to a tunnel's first 10 s, and a backlog's path rows have that of the newest seconds. `/paths` has the exact share for any time.

**Test.** `test_the_stream_says_so_of_a_tunnel_that_has_gone_since`.
