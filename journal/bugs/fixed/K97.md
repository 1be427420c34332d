# K97: Tests skipped silently without root, namespaces, `/dev/net/tun` or the sample captures

State: fixed.

Recorded from the project's own runs and reading, up to 0.5.0.

**Cause.** Each of ctest's tests is a quarter of a test program, which passes whatever it skips, and ctest shows no output of one that passes.

**Fix.** ctest ends by running `scripts/list-skipped`, which names each skipped test and its reason. The Makefile's pytest already did so.

**Rejected.** ctest's `SKIP_REGULAR_EXPRESSION` marks the whole quarter as skipped, even if another test in it has failed.

**Test.** `test_ctest_names_a_skipped_test_and_its_reason`.

**Left,** of the same note: the fuzzers are not in `.ci/run`, and the fixes 1cdddff and 35077b7 were given no unit test.
