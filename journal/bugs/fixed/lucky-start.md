# lucky-start: A healthy thin path had suspect time if its first seconds had samples by luck

State: fixed.

The project's own runs found it: `test_an_outage_of_a_thin_path_is_never_met_though_it_loses_no_sample` failed once, as its healthy path was not `met`. That run's rows were not kept, so this cause is inferred. 192 more such paths were all `met`.

**Cause.** Five seconds with samples among a row's first ten made the path busy, and its next ordinary silence a gap. With a sample in one second of nine, a model of the rule gave that to 0.24% of rows of 180 s.

**Fix.** A gap after under 16 busy seconds is no suspect time if the row as a whole is thin. Asking for a longer busy start instead would hide outages that begin early in a period.

**Cost.** A path that is busy only for a row's first few seconds, and thin after them, shows no gap there.

**Test.** `Timeline.NorThoseAfterALuckyStart`.
