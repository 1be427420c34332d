# chandler-5: what a file's dark interface misses is lost if another interface brings another site's lane

State: fixed.

A model tester found it, in a variation of [thatcher-4](thatcher-4.md). 0.7.0 has it too.

- **Severity:** medium. False loss of a whole path in `analyze`.
- **Promise:** P1, P43, P95. One ordinary fault.
- **Shows:** a pcapng file has two interfaces, each with BFD. One brings all that comes from a, and the other all that comes from c. The first has no frame for 5 s, and 992 of a's 1,001 packets of that time are lost. If c sends nothing, they are `tap_silent`.
- **Cause:** `InterfaceWatch` (src/probe/seal/interface_watch.cpp) keeps turns by direction, and not by lane. The next sample from c ends the dark interface's turn, as if the other had taken over.

**Test.** `tests/finds/capture/dark_interface_beside_another_lane.py`.

**Fix.** Only the same lane, in the same direction, takes over from an interface. The test in CI is in `tests/system/test_captured_interfaces.py`. An interface that shares a lane with another is still a bundle's member ([thatcher-4](thatcher-4.md)).
