# surveyor-8: beside bursts and slow hellos, most of a flow's outage is `inconclusive` (REGRESSION)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** low. A hidden outage on a quiet tap. A regression since 0.7.0, and a variation of [miller-4](miller-4.md).
- **Promise:** P42. One ordinary fault.
- **Shows:** the far tap has a hello every second or half second, and traffic for half of each second. A steady flow is dropped throughout. 216 of 900 losses are found, and 0.7.0 finds all. A cut of 0.4 s on such a tap can be hidden whole. In a longer outage, `tap_silent` also lasts one hello longer than it did.
- **Cause:** `dark_slots` (src/match/fate/loss/pauses.cpp) takes an empty batch between two with traffic for a dark mirror, though no hello is missing, and the same packets go missing while the tap is busy.

**Test.** `tests/finds/capture/outage_beside_bursts_and_slow_hellos.py`.

**Fix.** A pause explains nothing of a flow that also stays away while the tap is busy, both before and after (`Darkness` in `pauses.cpp`). Such a flow's packets neither show that the lane went on sending, nor are excused.

**Left.** The flow must miss six samples outside the pauses. An outage of flows that are thinner than that can still be partly unknown on such a tap.
