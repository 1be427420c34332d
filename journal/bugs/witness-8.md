# witness-8: After a full disk, `paths --follow >> FILE` has a row on no readable line

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Minor. One ordinary fault.** P116.
- **Got:** the write stops inside a row. The next run repeats the page straight after that piece, so its first row is in a line that is not JSON, and in no other.
- **Cause:** `write_out` (src/cli/reading.cpp) has nothing like the export's `cut_torn_message`.
- **Rule:** a follower that carries on in a plain file begins on a new line.

**Test.** `tests/finds/witness/witness-8.py`.
