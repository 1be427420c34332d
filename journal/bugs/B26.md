# B26: a path that the file puts on the wrong circuit is lost while the right hand-off is late

State: open. No fix has been tried in code.

A model found it by reading the code.

- **Cause:** a path does not wait for a hand-off that its circuits do not reach. Until that probe reports, the batches are those of an outage.

**Rejected, by argument.** Waiting for all of the far site's hand-offs in an outage would let one dead probe hold up the outages of all a hub's circuits. A notice from the collectors could tell the source's probe that the file is wrong, but needs a new format, and helps only once the tap has reported.

**Test.** `test_b26_*` in `tests/known/test_open_ways.py`. `status` and `analyze` name the hand-off once it reports.
