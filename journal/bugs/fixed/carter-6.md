# carter-6: on a quiet stream, an IPFIX receiver that loses power is not sent its last rows again

State: fixed.

A model tester read the cause in the code, and showed it on a cluster.

- **Severity:** low: a receiver lacks a row for good. Its machine must fail with the row unread, and no other row may follow within 3 s.
- **Promise:** P224, and docs/commands.md#export: "a receiver that dies loses only what it had left unread for longer" than 3 s.
- **Shows:** a flow is sent for one second in twelve. The receiver's machine goes silent 0.3 s after a record reaches it, and returns 6 s later with no connection. The exporter dials again at the next row, and never resends that record. If the receiver's kernel resets the connection at once, it does.
- **Cause:** `Bookmark::pass` (src/cli/reading.cpp) takes rows for read once 3 s have gone by. An empty page writes nothing to the socket, so nothing shows that the receiver outlived those 3 s.

**Fix.** The connection has a TCP keepalive each second, and the 3 s count only up to the receiver's last acknowledgement. A machine that has restarted answers the keepalive with a reset, so the rows come again though none follows.

**Rejected.** Sending the templates again as a sign of life, which a receiver may log or refuse. Waiting for the next row, which would repeat old rows at every restart of a quiet export.

**Cost.** A packet each way each second on an idle connection. One that is cut for over 127 s is dialled again.

**Test.** `tests/system/test_export_power_cut.py`, and the script carter-6.
