# retry-13: Pieces of a public tunnel that took another hand-off were loss

State: fixed.

Found by a model tester. A later piece with outside addresses is on no lane, so no probe listed it: 30 of 300 were lost.

**Fix.** A batch counts such pieces whose first it has not seen. A datagram that a tunnel cut is `inconclusive` if another hand-off had any just then.

**Test.** `test_the_pieces_of_a_public_tunnel_are_lost_only_if_no_handoff_saw_them`.
