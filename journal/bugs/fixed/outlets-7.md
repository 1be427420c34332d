# outlets-7: Retiring a dead probe clears its carrier's loss alert

State: fixed.

A model tester found it, and read the cause in the code.

- **Other promise. One ordinary fault, and the runbook's remedy.** P124: "dead probes never clear it".
- **Trigger:** a path runs over Red and Blue, and Blue's alert fires. The source's probe on Blue dies, and is retired as `SojournProbeDown` asks.
- **Got:** 5 minutes later no alert of any kind fires, while Blue still loses 3%. Without the `retire` it stays.
- **Repeats:** 2 of 2.
- **Cause:** a retired probe has no series (src/api/metrics/metrics.cpp:114), so `site:sojourn_probe_trouble:bool` (rules.yml:115) is empty, and Red's packets make Blue deserted.
- **Rule:** a retired probe's silence is the monitor's own, as `path:sojourn_held_up:bool` already has it.

**Fix.** A retired probe has the series `cluster_probe_retired`, which counts as trouble at its site.

**Cost.** Silence clears none of that site's alerts until the probe returns or leaves the network file.

**Test.** A case in `deploy/prometheus/rules_test.yml`, and the script outlets-7.
