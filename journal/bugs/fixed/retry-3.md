# retry-3: A tunnel's middle piece that came 5 ms after its last was loss

State: fixed.

Found by a model tester. The fix of [rows-5](rows-5.md) caused it: a tunnel's packet was forgotten once its last piece had come.

**Fix.** It is kept until all its bytes have, or for the loss wait.

**Test.** `test_a_tunnels_middle_piece_may_come_last`.
