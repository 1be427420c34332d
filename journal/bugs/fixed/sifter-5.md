# sifter-5: a hub's discarded spare copy is lost in its transit when the next carrier drops the other

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** high: false loss in plain use. It is a regression: 6e212035 passes.
- **Promise:** P1, P182, P184.
- **Shows:** a hub gets each packet on two carriers and passes the first on. The next leg drops 160. The healthy hub's transit has 160 lost too, where docs/routes.md promises unknown.
- **Cause:** `follow_copies` (src/match/legs/steps.cpp) gives every missing step the ruling of `wan`, and books a spare copy only if that is delivered. test_random_copies.py reads no transit rows.

**Test.** `tests/finds/copies/hub_discards_the_spare_copy.py`.

**Fix.** A copy that ends in a hub which passed another one on is spare, whatever became of that one. The random test now checks transits too.
