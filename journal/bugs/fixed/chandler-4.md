# chandler-4: after a failover between a file's interfaces, one old packet hides all later loss (REGRESSION)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium to low. Hidden loss in `analyze`, where traffic runs mostly one way.
- **Promise:** P42, and docs/capture-health.md: an idle interface "does no harm".
- **Shows:** a pcapng file has a primary and a standby, each with BFD. The primary dies after 10 s, and the standby takes the lane, which loses 5%. The site sent one packet of its own, 5 s before. For the other 50 s all loss is `tap_silent`, and 79 of 604 are found. With no such packet 582 are. Before the fix for [thatcher-4](thatcher-4.md), all were.
- **Cause:** `keep_within_turns` (src/probe/seal/interface_watch.cpp) keeps a silence while the interface has the turn of either direction. A turn ends only at the next sample in that direction, however old it is. So an outbound turn blinds the tap to arrivals that another interface plainly brings.

**Test.** `tests/finds/capture/failover_between_a_files_interfaces.py`.

**Fix.** An interface's turn ends when another takes over any of its lanes, or after a minute in which it has only other frames. The test in CI is in `tests/system/test_captured_interfaces.py`.
