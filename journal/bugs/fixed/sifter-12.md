# sifter-12: a second feed with the same data hides a group's outage

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium: real loss is unknown. It is a regression: 6e212035 passes.
- **Promise:** P193, P197.
- **Shows:** a site sends one stream to two groups over two carriers, with no circuit names. One group is declared, and its carrier is dead for 20 s. After 3 s its packets are `inconclusive`: 850 of 1,000. So they are if the second feed comes from an outside address. With unrelated data of the same size and rate (`--other-data`), 200 are.
- **Cause:** probably that an unmeasured group now leaves traces (`Admission::admit`), which excuse missing packets as renamed, though the second feed arrived beside the first all along.

**Fix.** A trace on another carrier excuses no packet of a group if the same data left by that carrier off the lanes. And multicast in the clear no longer counts as outside traffic or as a tunnel, since its traces show what it holds.

**Test.** `tests/finds/multicast/second_feed_with_the_same_data.py`.

**Left.** Two such feeds on one carrier: `tests/known/test_open_ways.py`.
