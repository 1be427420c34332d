# unwritten-ring-file: `analyze` refuses a ring whose newest file is empty

State: fixed.

A model tester found it. `tcpdump` makes a file before it writes to it, so the manual's own command failed on a ring that was still being written.

**Fix.** A file that ends before its header, plain or packed, is left out with a warning if its probe has another. The time that it may hold is unknown, as for any missing file. A probe's only file, and one that is no capture, are still refused.

**Test.** `test_the_newest_file_of_a_ring_need_not_have_been_written_yet`.
