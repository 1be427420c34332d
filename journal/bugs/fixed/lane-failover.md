# lane-failover: a whole lane that fails over into a public tunnel or NAT has false loss

State: fixed.

The emulator showed it, while an attempt on [background](../background.md) was being checked. All of a lane's packets take an IPsec tunnel between outside addresses from some moment on.
The third second of that reads as wholly lost, at 1 in 1 and at 1 in 16. A tunnel that is there from the start gives no false loss, nor does one between the sites' own addresses.

**Cause.** That second's window has matches only in its first slot. They give the flows an alibi, so the gap after them is a proved outage, whose packets say nothing for a tunnel.
In the two seconds before, other rules excuse most of them. From the fourth on, nothing matches, so no outage is proved.

**Failed attempt.** Matches at one edge of the window proved no outage, so such a second was judged like the fourth. Each network below has a spell of 2 to 8 s, at 60 to 1,500 packets a second,
most of them beside a VPN user or browsing.

| The spell | Networks | With false loss before | After | With more hidden loss |
|---|---|---|---|---|
| A public tunnel | 94 | 70 | 56 | |
| A public NAT | 90 | 52 | 45 | |
| A real outage | 176 | | | 25, nearly all thin |

It left most of the false loss, and hid up to about two fifths of a real outage's packets that had been found. So it was not kept. What causes the rest was not traced.
A better rule would ask whether the outside frames rose as the gap began, which takes slots from before the window.

**Test.** `tests/known/mixes/lane-failover-false-loss.toml`.

**Since 0.6.0.** A match is now an alibi only if it is from while the cover was near its peak, and a NAT leaves traces. [Cover](../../cover.md) says what is left beside other faults.
The tests are `mended_mixes/decided/a-lane-fails-over-into-a-public-tunnel.toml` and `test_a_failover_gives_no_wrong_row`.
