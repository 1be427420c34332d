# second-2: One packet a second the other way brought back K35's false loss

State: fixed.

Found by a model tester. The fix of [retry-10](retry-10.md) caused it. It counted on missed outbound packets to show a blind spell, however few there were.

**Fix.** The long tolerance is only for a tap that would miss 12 frames each way in the short one, as for a blink.

**Test.** `test_little_traffic_back_or_any_to_a_third_site_does_not_vouch_for_a_bursty_tap`.
