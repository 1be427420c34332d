# tally-1: after a site lost its edge probe, `end_to_end` passed a cut-off path for no traffic

State: fixed.

A model tester found it, on real processes. Ten seconds had no row and no note, and later got 1,768 packets.

**Cause.** Which probes first see a segment was decided once, from all kept versions of the network file. Their silences were noted version by version.

**Fix.** Both are now decided for each version. No cost.

**Test.** `Silences.ALatePathIsNamedThoughItsSiteOnceHadAnEdgeProbe`.
