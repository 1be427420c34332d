# gleaner-2: a busy hub and one translated flow hide the loss of unrelated short flows (P42)

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

`auto`, 100 Mb/s, 2,000 packets/s with the hub. 87 of 93 drops of one-packet flows are `inconclusive`. The release finds 93.
Cause: once transit traces are shed, `!would_list_from_a_hub` (8b1e5a20) leads to `may_have_passed_untraced`, where any
rewriting on the lane excuses every flow with no match. Nothing shows that the hub moves packets off the lane.

**Test.** `tests/finds/gleaner/gleaner-2.py`.
