# late-copy-counted: Late copies counted as sent in ingress

State: fixed.

A model tester's captures showed 2,070 sent for 1,986. A copy that its check had identified was passed on as unclear. See [late-copy-timed](late-copy-timed.md) for the fix and the test.
