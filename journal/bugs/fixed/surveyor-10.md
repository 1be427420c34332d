# surveyor-10: while a source's tap is blind, that carrier's drops of a group are loss on another carrier

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. False loss, of 100%, on a healthy carrier. 0.7.0 does the same. It is a variation of [twisted-ways](twisted-ways.md), which is fixed for paths with no hub.
- **Promise:** P1, P189. A probe that is off, beside ordinary loss.
- **Shows:** a group goes to b over Blue and to c over Red, with or without named circuits. The source's Red probe stops. Each packet that Red then drops is lost in Blue's `wan` row for c: 82 of 82, or 500 in an outage of 8 s.
- **Cause:** `own_copy_left_unseen` (src/match/fate/twins/onward.cpp) covers only packets that arrived. For a missing one, `GroupWays::way` (src/match/ways/group_ways.cpp) finds no departure on the receiver's way, and falls back on the copy that was seen, though the tap on that way is blind.

**Test.** `tests/finds/multicast/drops_while_the_source_is_blind.py`, also with `--outage`.

**Fix.** While the way's own tap is blind, the arrivals no longer count as proof that the file is wrong (`GroupWays::is_for_others`). Such a packet is `inconclusive` if the other copy could have reached the receiver, and otherwise in no row.
