# witness-4: `export --follow --last` lost its first page if the receiver died at once

State: fixed.

A model tester found it, on real processes of 0.7.0. The receiver never got 12 rows of history.

**Cause.** With no `--start`, the first cursor was taken as sure at once.

**Fix.** The first answer only fixes the window's start. That is saved as the cursor, and the page is asked for again.

**Test.** `test_the_first_page_comes_again_if_the_receiver_dies_with_it`.

**Cost.** One more request at the start.
