# console-4: untrue reasons

State: open.

Found by a model tester, who read the cause in the code of 0.5.0. No fix has been tried.

- Flows, searched for 192.168.1.1 in a minute with a burst: "north-h1 was blind for some of this time". `blind_seconds` is 0, and the only cause is
  `identical_packets` (`whyNone`). The same test in `flow.tsx` puts "Partly unknown" on a flow with no unknown packet.
- With west-h1 paused, north → west says "not known (the tap was blind)". It should say "not yet" (`countsText`).
- With a late, dead, silent or retired hand-off, the matrix says "62.6% of the packets pass no hand-off", and the path page adds "as in a tunnel" (history-3).
- A real tunnel's cell says "the tap was blind".
