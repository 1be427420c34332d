# rematch-5: A last tap that lacks a fifth of the short flows gave false loss at 1 in 16

State: fixed.

A model tester found it in the fixes of [rows-10](rows-10.md) and [field-1](field-1.md): 23 of 573 packets lost in `ingress` where none was. 0.5.0 called them unknown.

**Cause.** `excuse_unseen_flows` asks whether loss singles out whole flows. It counted witnesses among the matches, but only samples among the missing, so the missing seemed 7 times too few.

**Fix.** Missing witnesses count too. In 54 runs with 200 to 3,000 packets/s, flows of 4 to 60 packets and either far tap, false losses fell from 220 to 6. 0.5.0 has 8.
Those left are [K18](K18.md).

**Wrong guesses.** We first made the tap miss a fifth of its frames, which showed nothing. We then blamed `sets_the_lacked_apart`, and added a rule that loss must prove itself
where flows are short. It changed 220 to 211, and after the real fix nothing, so it went.

**Test.** `test_short_flows_that_a_last_tap_lacks_are_not_lost`.
