# K97: Tests skip silently without root, namespaces, `/dev/net/tun` or the sample captures

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. Tests skip silently without root, namespaces, `/dev/net/tun` or the sample captures: src/packet/live_capture_test.cpp, src/packet/sample_captures_test.cpp, tests/system/{conftest,namespaces,test_faults}.py. Fuzzers are not in .ci/run. The fixes 1cdddff (`recover` took back final rows) and 35077b7 have no unit test.

No fix has been tried since.
