# lanes-15: A bursty tap that was briefly blind gave false loss if its outbound traffic went to a third site

State: fixed.

Found by a model tester. It was left of [K35](K35.md). What a tap misses on the way out shows only on that lane.

**Fix.** The long tolerance is only for a tap that hears from one site, and sends enough back to it.

**Cost.** Where one flow is nearly all that a tap sees, and a second site is heard too, loss that makes the flow time out is `tap_silent`.

**Test.** `test_little_traffic_back_or_any_to_a_third_site_does_not_vouch_for_a_bursty_tap`.
