# rates-10: a whole datagram took another's torn fragments

State: fixed.

Found by a model tester. Two hosts that lost 50 and 0 datagrams were both given 50.

**Cause.** The note of an incomplete datagram names its record by core and offset, which one message to two hosts can share.

**Fix.** The note's own name already holds the rest of the digest. Where records tie, the matcher compares that too, so stored batches are read rightly as well.

**Cost.** One more pass over a slice that has such notes.

**Test.** `test_tied_fragments.py`.

**Failed attempt.** Taking a digest's trailing zeros for bits that were cut left 2 of the 50.

**Limit.** Two IPv6 datagrams whose records carry only 46 bits can still tie.
