# paper-9: Three alerts still died with the collector that counted them

State: fixed.

A model tester found them, after [K56](K56.md) was called fixed: one slow tap of two, loss beside a stray packet, and a suspected outage.

**Fix.** The recount adds up the packets that each probe's median and 99th percentile show to be slow. The stray is [paper-4](paper-4.md). Suspected outages cost one more query.

**Left.** Of several taps, one whose 99th percentile alone is slow counts only for what [its seconds](fresh6-4.md) show.

**Tests.** `Recount.OneOfTwoTapsCanBeSlowEnoughForBoth`, `Recount.FindsASuspectedOutage`.
