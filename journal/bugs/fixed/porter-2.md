# porter-2: behind a remote mirror, torn tunnel packets are delivered

State: fixed.

A model tester found it, and read the cause in the code.

- **Promise:** P42, P55, P98. Plain use.
- **Shows:** GRE is fragmented after wrapping, and the WAN drops 101 second fragments. A far tap fed by ERSPAN gives 0 lost, and a plain port 101. TZSP and VXLAN feeds do the same.
- **Cause:** `note_if_fragment` (src/packet/admission.cpp:175) looks only at the outermost and innermost headers, never at one between.

**Fix.** The fragment that counts is the outermost one that is neither a mirror's nor local, at any depth. That also covers a torn tunnel inside a whole one.

**Test.** `tests/finds/tunnels/torn_packets_behind_a_mirror.py`. Earlier tests had a mirror or a fragmented tunnel, and never both.
