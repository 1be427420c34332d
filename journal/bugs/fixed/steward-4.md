# steward-4: a network file was refused for the dots in a comment

State: fixed.

A model tester found it, with a pasted list of 340 prefixes.

**Cause.** The guard against keys of endless parts counted the dots of comments too.

**Fix.** It passes over comments, up to the first string of several lines.

**Test.** In `network_file_test.cpp`, beside the guard's own, with a `#` in quoted keys.
