# witness-8: After a full disk, `paths --follow >> FILE` has a row on no readable line

State: fixed.

A model tester found it, and read the cause in the code.

- **Minor. One ordinary fault.** P116.
- **Got:** the write stops inside a row. The next run repeats the page straight after that piece, so its first row is in a line that is not JSON, and in no other.
- **Cause:** `write_out` (src/cli/reading.cpp) has nothing like the export's `cut_torn_message`.
- **Rule:** a follower that carries on in a plain file begins on a new line.

**Fix.** A follower whose output is a file that ends inside a line begins a new one. The torn piece stays on a line of its own.

**Test.** `tests/system/test_reader_faults.py`, and the script witness-8.
