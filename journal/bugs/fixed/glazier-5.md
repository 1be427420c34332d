# glazier-5: a standby's lax threshold silences the loss alert of a route by a blind hub (REGRESSION)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium to high: a missed critical alert. One ordinary fault.
- **Promise:** P124.
- **Shows:** north -Red- hub -Blue- ops loses 3% for two minutes while the hub's taps are blind. Both carriers may lose 0.5%. A direct circuit on Green may lose 5%. `wan` has 779 of 28,729 lost, and no loss alert fires, even if Green carries nothing at all. One fires if Green too has 0.5%, and before the fix of [sums-9](sums-9.md).
- **Cause:** `path:sojourn_max_loss:ratio` (deploy/prometheus/rules.yml) lends `wan` the highest threshold of all the path's legs, idle ones included. It reads 0.05 here. [glazier-2](glazier-2.md) is the same rule's false alert.

**Test.** `tests/finds/alerts/standby_has_a_lax_threshold.py`.

**Fix.** The rules lend no leg's threshold to `wan`. Loss that no step shows is held to 1%.
