# porter-5: `bytes` counts the later fragments of a tunnel twice

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Promise:** P218. Plain use.
- **Shows:** GRE between two sites is cut in half. Rows say 1,813,396 bytes, of 1,216,500, or 1,252,184 with all wrapping.
- **Cause:** the first fragment counts the inner packet's whole length, and src/packet/admission.cpp:114 adds each later fragment.

**Test.** `tests/finds/porter/porter-5.py`.
