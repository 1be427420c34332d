# shifting-destination: a tunnel whose outer destination changes on the way is left out with no warning

State: fixed.

A model tester reported it with no script, and named SRv6.

- **Shows:** SRv6 with a plain routing header was measured already, by its last segment. With compressed segments, the near tap sees a destination of no site, and no header has the final one. Tenants' or encrypted traffic in it was in no row: 600 packets, with 30 drops.
- **Cause:** nothing spoke of a tunnel that leaves for an address of no site.

**Fix.** The [warning of unlisted tunnels](../../unlisted-tunnels.md) also names one that leaves the site with tenants' packets, whose addresses are in no site. Once that destination is in the far site's prefixes, the packets pair as across a NAT, and all 30 drops are found.

We did not work out the final segment from the address. That needs the lengths of the carrier's block and segments, which no packet states.

**Test.** `test_a_tunnel_whose_destination_changes_on_the_way_*` in `tests/system/test_unlisted_tunnels.py`.
