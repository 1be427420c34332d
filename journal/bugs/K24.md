# K24: A first tap misses a twin and nothing else

State: no fix.

The project's own mixes found it. The twin is a false duplicate, or delivers a lost packet.

A twin that only the first tap missed gives the very captures of a copy made just behind that tap, and no other packet shows a leak. Calling every such
arrival unknown would hide every duplicate that a network makes. If the first twin is lost as well, the captures are those of one slow packet.

A neighbouring case is fixed. Two stages that were both seen to leak still vouched together that only one packet had left, so a twin that both had missed was a duplicate in `ingress`.

**Tests.** `SecondTruth.ATwinThatOnlyTheFirstTapMissedLooksLikeACopyMadeBehindIt` builds both truths. `tests/system/mended_mixes/two-stages-miss-one-twin.toml` has the fixed case.
