# fresh9-4: A translated RTP stream read as lost once its receiver sent RTCP

State: fixed.

A model tester found it. The far site has only a hand-off, which sees the stream with both addresses public. Nothing was lost, but 900 of 4,000 packets read as lost.

**Cause.** It was a regression of an attempt at [fresh4-3](../fresh4-3.md). A report made the stream somebody else's call for 15 s, so its frames excused nothing. One report in 5 s leaves too few strangers to do so instead.

**Fix.** The attempt is undone, since false loss is worse than the hidden loss that it mended.

**Test.** `test_a_translated_stream_whose_listener_reports_is_not_loss`.
