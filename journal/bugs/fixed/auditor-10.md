# auditor-10: the console ranked flows by samples lost

State: fixed.

A model tester found it, in a real browser. A watched flow that lost 60 packets came above a sampled one that lost 600.

**Cause.** The console sorted the API's rows again by `lost`, the mistake that [clients-3](clients-3.md) mended in the API. So did its choice of a flow's worst segment, and its hint that more is lost in another.

**Fix.** All three weigh each sample by its rate, and the ranked column shows that figure.

**Test.** `test_flows_are_ranked_by_packets_lost_though_one_is_watched`.
