# lanes-18: A mirror in VXLAN or plain GRE that stopped read as loss

State: fixed.

Found by a model tester. The fix of [wires-1](wires-1.md) knew only ERSPAN and TZSP for feeds.

**Fix.** Nobody answers a mirror. Any tunnel counts as one if it comes to the live interface, and nothing ever goes back in it.

**Mended later.** In a file or stream such a mirror was not known for one. It is now, once it has carried both what enters the site and what that sends to the internet (`test_a_feed_in_a_plain_tunnel_that_stops_is_no_loss_in_a_file`).

**Failed attempt.** Counting any outbound packet hid loss at the end of captures whose overlay has the same outer addresses both ways.

**No fix** if it has only arrivals: a tunnel on the path that fails gives the same frames (`test_a_feed_of_arrivals_alone_that_stops_and_an_outage_give_the_same_captures`). Packets to third sites in it do not help.

**Test.** `BlindSpots.VxlanToTheHostIsAFeedUnlessAnythingGoesBackInIt`.
