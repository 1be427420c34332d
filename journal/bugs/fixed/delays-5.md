# delays-5: a path gets faster, and its carrier gets a `delay` incident

State: fixed.

A model tester found it, and read the cause in the code.

- Wrong answer; plain use. P130, P184.
- **Trigger:** traffic leaves a hub's route (10 + 30 ms) for a direct one (25 ms) by the same hand-off.
- **Expected:** no `delay` incident. **Got:** "Up to 14 ms more delay from north to ops, on Red", while north to ops fell from 40 to 25 ms.
- **Cause:** a leg's usual delay is kept by `from` alone (src/results/episodes/added_delay.cpp, `usual_in`), so legs to different sites are compared.
- **Rule:** compare a leg only with legs to the same site.
- **Elsewhere:** a real rise is hidden when the leg's far end moves nearer. Reports and metrics also mix both legs.

**Fix.** A rise on a leg that led to several sites counts only if the path's `wan` rose meanwhile, or had bad clocks.

A report on the segment `leg` read no `wan`, and so still listed the false incident. It now reads `wan` for this check.

**The script was replaced.** Its short cut took 20 s of 70, which made 25 ms the path's usual delay, as the manual defines that. The rise back to 40 ms was then a true incident of `wan`, with no carrier. The run now lasts 110 s. It still allows no `delay` incident at all, and also reads a report on legs.

**Then.** Hours do not say where a leg led in each second. So a true rise during a short cut is missed while the path stays faster than usual. The answer now names that path as unjudged: `tests/system/test_unjudged_paths.py`.

**Test.** `Routes.BlameNoCarrierForALegThatGrewByAShortCut`, and the script delays-5.
