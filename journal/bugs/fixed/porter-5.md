# porter-5: `bytes` counts the later fragments of a tunnel twice

State: fixed.

A model tester found it, and read the cause in the code.

- **Promise:** P218. Plain use.
- **Shows:** GRE between two sites is cut in half. Rows say 1,813,396 bytes, of 1,216,500, or 1,252,184 with all wrapping.
- **Cause:** the first fragment counts the inner packet's whole length, and src/packet/admission.cpp:114 adds each later fragment.

**Fix.** The first piece of a tunnel between the same two sites counts only the inner bytes that it holds. That needs no state, so the pieces' order does not matter.

**Test.** `tests/finds/tunnels/bytes_of_later_fragments.py`, whose rows now give exactly 1,216,500 bytes.
