# porter-8: datagrams whose small fragment comes first are never delivered, and a healthy tap is blamed

State: fixed.

A model tester found it, and read the cause in the code.

- **Promise:** P42, P47, P55.
- **Shows:** a WAN router cuts full-size packets into 24 and 1,456 bytes. At 1 in 16, 205 of 618 are unknown, with `tap_missed_packets` at the near tap, and all 13 real losses are hidden.
- **Cause:** a first fragment with under 72 bytes is hashed as if it were the whole packet (`can_hash`, `read_core`), and becomes a stranger. No page names this.

**Fix.** `packet/short_fragments.h` joins such a fragment with the next ones before it is hashed, in any order. One whose rest does not come within 20 ms is hashed alone, as before, since the rest may have passed another hand-off.

**Test.** `ShortFragments.*` and `tests/finds/porter/porter-8.py`, which now finds all 13 losses. The emulator always sends the large fragment first.

**Left.** Short fragments inside a remote mirror or a tunnel are not joined. A probe of 0.7.0 does not join them either, so during an upgrade those that are cut before both taps do not match. That mix was not run.
