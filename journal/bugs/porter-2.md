# porter-2: behind a remote mirror, torn tunnel packets are delivered

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Promise:** P42, P55, P98. Plain use.
- **Shows:** GRE is fragmented after wrapping, and the WAN drops 101 second fragments. A far tap fed by ERSPAN gives 0 lost, and a plain port 101. TZSP and VXLAN feeds do the same.
- **Cause:** `note_if_fragment` (src/packet/admission.cpp:175) looks only at the outermost and innermost headers, never at one between.

**Test.** `tests/finds/porter/porter-2.py`.
