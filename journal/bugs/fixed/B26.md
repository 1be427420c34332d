# B26: a path that the file puts on the wrong circuit is lost while the right hand-off is late

State: fixed.

A model found it by reading the code.

- **Cause:** a path does not wait for a hand-off that its circuits do not reach. Until that probe reports, the batches are those of an outage.

**First rejected, by argument.** Waiting for all of the far site's hand-offs in an outage would let one dead probe hold up the outages of all a hub's circuits. A notice from the collectors could tell the source's probe that the file is wrong, but needs a new format, and helps only once the tap has reported.

**Fix.** The first of those after all, since it costs time and not answers. A lost packet waits for the far site's other hand-offs if nothing arrives by its circuit afterwards. Scattered loss waits for none.

**Tests.** `tests/system/test_misplaced_handoffs.py`.
