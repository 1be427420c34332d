# carter-6: on a quiet stream, an IPFIX receiver that loses power is not sent its last rows again

State: open.

A model tester read the cause in the code, and showed it on a cluster.

- **Severity:** low: a receiver lacks a row for good. Its machine must fail with the row unread, and no other row may follow within 3 s.
- **Promise:** P224, and docs/commands.md#export: "a receiver that dies loses only what it had left unread for longer" than 3 s.
- **Shows:** a flow is sent for one second in twelve. The receiver's machine goes silent 0.3 s after a record reaches it, and returns 6 s later with no connection. The exporter dials again at the next row, and never resends that record. If the receiver's kernel resets the connection at once, it does.
- **Cause:** `Bookmark::pass` (src/cli/reading.cpp) takes rows for read once 3 s have gone by. An empty page writes nothing to the socket, so nothing shows that the receiver outlived those 3 s.

**Test.** `tests/finds/carter/carter-6.py`.
