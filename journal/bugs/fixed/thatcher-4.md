# thatcher-4: `analyze` calls lost what one dark interface of a capture misses

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. False loss of a whole direction. 0.7.0 does the same.
- **Promise:** P1, P43, P95. One ordinary fault.
- **Shows:** a capture of an optical tap has an interface for each direction, with BFD on both: one pcapng file, or two files. The arrivals' fibre has no frame at all for 5 s, and all 1,001 packets of that time are lost, with no warning. If it never comes back in a pcapng file, all the rest is. A probe on the two interfaces calls that `tap_silent`, and so does `analyze` if both are dark.
- **Cause:** silence is watched for each interface only in a live capture. `MergedSource` (src/analyze/file_order.cpp) knows which files are one interface's, but notes only the holes between them, and a pcapng file's interfaces are taken as one. So the other direction's frames vouch for the dark one.

**Test.** `tests/finds/capture/dark_interface_of_a_capture.py`, also with `--files`.

**Fix.** A file's frames keep their interface, and each is watched as a live one is. Files that overlap in time count as interfaces too.

**Not chosen.** A live tap is blind while any interface is silent. But a file may have a management port, a standby, or one interface for each of the files that were merged into it, and each would hide all loss.
So a silence counts only until another interface takes over one of its lanes. `tests/system/test_captured_interfaces.py` has both sides.

**A wrong first try** did not ask for a hello. An interface with nothing but the lane's arrivals then seemed dark when the traffic ended, and `unread-interface.pcapng` lost two of its three losses.

**The rest.** A stream's interfaces, a fibre with no hellos, one that is dark from the start and a bundle's member are now watched too, and the hello is no longer asked for. See [vouching](../../vouching.md). The tests are in the same file.
