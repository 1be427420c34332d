# courier-5: a probe that is taken out of the file and left running takes its site over the 1%

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Severity:** low to medium.
- **Promise:** P13, P82. Plain use and an outage.
- **Shows:** one of a site's two probes is removed by `apply`, and runs on. Catch-up after a cut then takes 1.3% of a 50 Mb/s link in the busiest 100 ms, against 0.9% without the edit. With a longer backlog it took 1.1% for 9 s on end.
- **Cause:** a removed probe gets no later file (`answer_pings`, src/batch/link/report_server.cpp), and nothing tells it to stop. It keeps half of the 1%, while `own_share_of` (src/probe/uplink/budget.cpp) now gives its neighbour all of it.

**Why it is hard.** A removed probe must still deliver what it captured while it was listed, so it cannot simply be told to stop. Its neighbour would have to keep to the old share for as long as the collectors hear the removed one,
and no message says that. Stop a probe when you take it out of the file.

**Test.** `tests/finds/probes/removed_probe_keeps_the_budget.py`.
