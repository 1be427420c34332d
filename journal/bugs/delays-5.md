# delays-5: a path gets faster, and its carrier gets a `delay` incident

State: open.

A model tester found it, and read the cause in the code.

- Wrong answer; plain use. P130, P184.
- **Trigger:** traffic leaves a hub's route (10 + 30 ms) for a direct one (25 ms) by the same hand-off.
- **Expected:** no `delay` incident. **Got:** "Up to 14 ms more delay from north to ops, on Red", while north to ops fell from 40 to 25 ms.
- **Cause:** a leg's usual delay is kept by `from` alone (src/results/episodes/added_delay.cpp, `usual_in`), so legs to different sites are compared.
- **Rule:** compare a leg only with legs to the same site.
- **Elsewhere:** a real rise is hidden when the leg's far end moves nearer. Reports and metrics also mix both legs.

**Fix.** A rise on a leg that led to several sites counts only if the path's `wan` rose meanwhile, or had bad clocks.

**Left.** No carrier is blamed now, but the script still fails. Its short cut takes over a quarter of the run, so 25 ms is the path's usual delay, and the time by the hub is listed as added delay of `wan`.
Hours do not say where a leg led in each second. So a true rise during a short cut is missed while the path stays faster than usual, and a report on the segment `leg`, which reads no `wan`, still lists the false one.

**Test.** `Routes.BlameNoCarrierForALegThatGrewByAShortCut`, and the script delays-5.
