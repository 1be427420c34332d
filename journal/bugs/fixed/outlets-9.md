# outlets-9: While one circuit's near tap is blind or retired, a total outage of the other circuit is unknown

State: fixed.

A model tester found it, and read the cause in the code.

- **Wrong answer: real loss is hidden, and no incident is listed. One ordinary fault.** P189, P188, P47, P130.
- **Trigger:** two sites have two named circuits, each with one steady flow. The source's tap on Red is dark, or (`--retired`) its probe is dead and retired. Blue, with two healthy taps, drops everything one way for 20 s.
- **Expected:** "Only that circuit's packets are unknown", and "once the probe is retired, they show their loss as usual" (docs/routes.md#circuits).
- **Got:** Blue's final rows have 0 lost and 1,000 unknown, as `tap_silent` or `retired` at Red's probe. With `--subnets` they say `inconclusive`, and name the two healthy far probes.
  A scattered 10% loss is found, and so is the outage if Red's far end is the blind one.
- **Repeats:** 3 of 3, and 2 of 2 for each option.
- **Cause:** Red's arrivals have no departures, so they are strangers. They count as explained only while their flow has a match in the window (src/match/fate/loss/cover.cpp:539), and after that they cover Blue's missing packets (:549).
  Red's traffic did not grow as Blue's vanished. With `--subnets` the likely place is `is_near_blind` (src/match/fate/loss/cut_off.cpp:89, :119), which takes any probe of the stage.
- **Rule:** what arrives by one circuit, and that circuit's blindness, excuse no packet that left by another.
- **Elsewhere:** the other users of `window.blindness(window.from, ...)`, and legs over two circuits.

**Fix.** Strangers cover only packets whose circuit leads to their tap. A blind near tap on another circuit raises no doubt about packets that entered a circuit with two ends.

**Test.** `tests/finds/capture/outage_beside_a_blind_circuit.py`.
