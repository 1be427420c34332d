# thatcher-5: what a flapping fibre misses is lost if the other fibre has the lane's answers

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium to high. False loss of half a path with no reason, on ordinary two-way traffic.
- **Promise:** P1, P49. One ordinary fault.
- **Shows:** a live probe reads an optical tap on two interfaces. The fibre of the arrivals flaps, 0.6 s on and 0.6 s off, and keeps its link. Nothing is dropped, but 1,793 of 3,603 packets are lost and none is unknown. If the lane has no answers, they are all `inconclusive`.
- **Cause:** `answers_rule_out` (src/match/fate/loss/pauses.cpp) discards a tap's pauses if it missed none of the lane's answers. But a listed pause may be one interface's, and the answers leave by the other.

**Test.** `tests/finds/capture/flapping_fibre.py`.

**Fix.** Answers rule out only the pauses in which the tap saw none of them. The test in CI is in `tests/system/test_captured_interfaces.py`.

**Cost.** Brief, recurring cuts of one direction are unknown if its fibre has no other frames, as they are on a lane with no answers.
