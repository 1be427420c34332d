# porter-8: datagrams whose small fragment comes first are never delivered, and a healthy tap is blamed

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Promise:** P42, P47, P55.
- **Shows:** a WAN router cuts full-size packets into 24 and 1,456 bytes. At 1 in 16, 205 of 618 are unknown, with `tap_missed_packets` at the near tap, and all 13 real losses are hidden.
- **Cause:** a first fragment with under 72 bytes is hashed as if it were the whole packet (`can_hash`, `read_core`), and becomes a stranger. No page names this.

**Test.** `tests/finds/porter/porter-8.py`.
