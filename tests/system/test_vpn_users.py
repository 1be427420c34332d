"""An outage beside a VPN user at the far site, and failovers into a tunnel that was there already."""

import pytest
from frames import plain
from players import analyze, final_rows, replay
from taps import MS, S, T0, World
from test_cover_limits import declared, encrypted
from test_odd_captures import totals


def beside_a_vpn_user(outage_s, per_second=40, is_tunnelled=lambda n: False):
    """The user connects at 10 s. At 15 s the lane, which has 20 flows and 200 packets a second, goes down."""
    world = World({"a": "h1", "b": "h1"})
    far, end = world.taps["b-h1"], T0 + (20 + outage_s) * S
    for n, time in enumerate(range(T0, end, 5 * MS)):
        is_down = 15 * S <= time - T0 < (15 + outage_s) * S
        packet = world.packet("a", "b", src_port=7000 + n % 20)
        world.send(time, "a", "b", packet, reach=2 - (is_down or is_tunnelled(n)))
        far.hear(time + 30 * MS, plain(encrypted(100_000 + n)) * is_tunnelled(n))
    for n, time in enumerate(range(T0 + 10 * S, end, S // per_second)):
        far.hear(time, plain(encrypted(n)))
    world.chatter(T0 - S, end + 4 * S)
    return world


@pytest.mark.parametrize("per_second", [40, 400])
def test_one_who_has_just_connected_hides_no_outage(tmp_path, per_second):
    assert totals(analyze(beside_a_vpn_user(12, per_second), tmp_path))["lost"] == 2400


@pytest.mark.parametrize("per_second", [40, 400])
def test_nor_one_that_outlasts_what_a_verdict_reads(tmp_path, per_second):
    world = beside_a_vpn_user(30, per_second)
    # A busy one may have the lane's packets, once a verdict no longer sees that it was as busy without them.
    assert totals(analyze(world, tmp_path))["lost"] == (6000 if per_second == 40 else 2600)
    assert totals(analyze(declared(world), tmp_path))["lost"] == 6000


def test_nor_in_a_cluster(start_cluster):
    world = beside_a_vpn_user(30)
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    assert totals(final_rows(cluster, T0, T0 + 50 * S))["lost"] == 6000


@pytest.mark.parametrize("one_in", [1, 4])
def test_a_failover_into_that_tunnel_late_in_the_outage_is_no_loss(tmp_path, one_in):
    rows = analyze(beside_a_vpn_user(30, is_tunnelled=lambda n: 7000 <= n < 9000 and n % one_in == 0), tmp_path)
    assert totals([row for row in rows if row["time"] >= T0 // S + 35])["lost"] == 0
    assert totals(rows)["lost"] >= 17 * 200


def test_a_failover_into_that_tunnel_is_no_loss(tmp_path):
    world = beside_a_vpn_user(12, is_tunnelled=lambda n: 3000 <= n < 5400)
    assert totals(analyze(world, tmp_path))["lost"] == 0


@pytest.mark.parametrize("outage_s", [12, 30])
def test_a_flow_that_took_that_tunnel_earlier_is_not_lost_in_the_outage(tmp_path, outage_s):
    rows = analyze(beside_a_vpn_user(outage_s, is_tunnelled=lambda n: n >= 2000 and n % 20 == 0), tmp_path)
    own = [row for row in rows if row["flow"] and row["flow"]["src_port"] == 7000]
    assert own and not any(row["lost"] for row in own)
