"""Automatic rates, and what rows say of all the traffic beside their samples."""

from collections import Counter
from dataclasses import replace

import pytest
from frames import plain
from players import analyze
from taps import MS, S, T0, US, World

SLOW_PORTS = range(20_000, 20_100)


class UnevenLinks(World):
    """The receiving site has room for far fewer records than the sender."""

    link_mbps = {"a": 400, "b": 30}

    def network(self):
        text = super().network()
        for site, mbps in self.link_mbps.items():
            text = text.replace(f'name = "{site}"\n', f'name = "{site}"\nlink_mbps = {mbps}\n')
        return text


def test_slow_flows_keep_exact_loss_while_a_surge_is_thinned_differently_at_each_end(tmp_path):
    world = UnevenLinks({"a": "h1", "b": "h1"}, one_in='"auto"')
    dropped = Counter()
    for n in range(1600):
        port = SLOW_PORTS[n % 100]
        dropped[port] += n % 37 == 0
        world.send(T0 + n * 5 * MS, "a", "b", world.packet("a", "b", src_port=port), reach=1 if n % 37 == 0 else 2)
    for n in range(60_000):
        world.send(T0 + 2400 * MS + n * 50 * US, "a", "b", world.packet("a", "b", src_port=5))
    world.chatter(T0 - S, T0 + 12 * S)
    rows = [row for row in analyze(world, tmp_path) if row["segment"] == "wan" and row["sent"]]

    slow = [row for row in rows if row["flow"] and row["flow"]["src_port"] != 5]
    assert {(row["one_in"], row["sent"], row["unknown"]) for row in slow} == {(1, 2, 0)} and len(slow) == 800
    assert Counter(row["flow"]["src_port"] for row in slow for _ in range(row["lost"])) == dropped

    fast = [row for row in rows if row["flow"] and row["flow"]["src_port"] == 5]
    assert len(fast) == 4 and all(row["one_in"] >= 8 and row["delivered"] == row["sent"] for row in fast)
    paths = [row for row in rows if not row["flow"]]
    assert sum(row["packets"] for row in paths) == 61_600
    assert 50_000 < sum(row["sent"] * row["one_in"] for row in paths) < 73_000
    assert not any(row["unknown_because"] for row in paths)


def rows_beside_a_flow_with_one_core(folder, id_step, far_taps="h1"):
    """It is 98% of the path's packets, differs at most in its IP IDs, and loses 2%."""
    world = UnevenLinks({"a": "h1", "b": far_taps}, one_in='"auto"')
    for n in range(20_000):
        packet = world.packet("a", "b", src_port=5, payload=b"constant payload" * 3, ip_id=n * id_step + 1)
        world.send(T0 + n * 200 * US, "a", "b", packet, reach=2 - (n % 50 == 25))
        if n % 50 == 0:
            world.send(T0 + n * 200 * US + 100 * US, "a", "b", world.packet("a", "b", src_port=6))
    world.chatter(T0 - S, T0 + 8 * S)
    return [row for row in analyze(world, folder) if (row["segment"], row["src_site"]) == ("wan", "a")]


@pytest.mark.parametrize("id_step, far_taps", [(1, "h1"), (2, "h1 h2")])
def test_a_fast_flow_that_differs_only_in_its_ip_ids_is_measured(tmp_path, id_step, far_taps):
    rows = rows_beside_a_flow_with_one_core(tmp_path, id_step, far_taps)
    assert not any(row["unknown_because"] or row.get("companions") for row in rows)
    paths = [row for row in rows if not row["flow"]]
    for some in paths, [row for row in rows if row["flow"] and row["flow"]["src_port"] == 5]:
        assert 15_000 < sum(row["sent"] * row["one_in"] for row in some) < 25_000
        assert 0 < sum(row["lost"] * row["one_in"] for row in some) < 1200


def test_such_a_flows_loss_is_unknown_where_a_second_hand_off_thins_all_flows_by_their_cores(tmp_path):
    world = UnevenLinks({"a": "h1", "b": "h1 h2"}, one_in='"auto"')
    world.link_mbps = {"a": 400, "b": 20}
    for n in range(20_000):
        packet = world.packet("a", "b", src_port=5, payload=b"constant payload" * 3, ip_id=n + 1)
        world.send(T0 + n * 200 * US, "a", "b", packet, reach=2 - (n % 5 == 0))
        world.send(T0 + n * 200 * US, "a", "b", world.packet("a", "b", src_port=6 + n % 2000), via=1)
    world.chatter(T0 - S, T0 + 8 * S)
    rows = [row for row in analyze(world, tmp_path) if row["segment"] == "wan" and row["flow"]]
    sent, unknown = (sum(row[key] for row in rows if row["flow"]["src_port"] == 5) for key in ("sent", "unknown"))
    assert 0 < unknown < sent / 2 and not any(row["lost"] for row in rows)


@pytest.mark.parametrize("fields", [{}, {"payload": b"constant payload"}])
@pytest.mark.parametrize("change", [{}, {"src_port": 50_000}])
def test_a_thinned_flow_that_gets_new_ip_ids_is_not_lost(tmp_path, change, fields):
    world = UnevenLinks({"a": "h1", "b": "h1"}, one_in='"auto"')
    world.link_mbps = {"a": 10, "b": 400}
    for n in range(10_000):
        world.send(T0 + n * 800 * US, "a", "b", world.packet("a", "b", src_port=SLOW_PORTS[n % 100]))
    for n in range(400):
        sent = world.packet("a", "b", src_port=5, dst_port=514, ip_id=n + 1, **fields)
        relayed = replace(sent, ip_id=world.random.randrange(1 << 16), **change)
        world.taps["a-h1"].hear(T0 + n * 20 * MS, plain(sent))
        world.taps["b-h1"].hear(T0 + (n + 1) * 20 * MS, plain(relayed))
    world.chatter(T0 - S, T0 + 12 * S)
    rows = analyze(world, tmp_path)
    assert any(row["one_in"] > 1 and row["unknown"] for row in rows if row["flow"] and row["flow"]["src_port"] == 5)
    assert not any(row["lost"] for row in rows)


def test_a_path_says_so_when_thinning_leaves_out_most_of_its_traffic(tmp_path):
    rows = rows_beside_a_flow_with_one_core(tmp_path, id_step=0)
    causes = [row["unknown_because"] for row in rows if not row["flow"] and row["packets"]]
    assert causes == 4 * [[{"reason": "over_budget", "probe": "a-h1"}]]
    assert [row["unknown_because"] for row in rows if row["flow"]] == 4 * [[]]


def test_a_path_counts_every_packet_and_byte_whatever_its_rate(tmp_path):
    world = World({"a": "e1 h1", "b": "h1"}, one_in=16)
    for n in range(3000):
        packet = world.packet("a", "b", v6=n % 2 == 0, src_port=5, payload=b"%-100d" % n)
        world.send(T0 + n * MS + 100 * US, "a", "b", packet)
    world.chatter(T0 - S, T0 + 7 * S)
    paths = [row for row in analyze(world, tmp_path) if not row["flow"] and row["sent"]]
    assert [(row["packets"], row["bytes"]) for row in paths] == 9 * [(1000, 500 * 128 + 500 * 148)]


def test_a_path_is_divided_by_class(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    for n in range(900):
        packet = world.packet("a", "b", src_port=5 + n % 3, dscp=46 if n % 3 == 0 else 0)
        world.send(
            T0 + n * MS + 100 * US, "a", "b", packet, wan=(10 if n % 3 == 0 else 30) * MS, reach=1 + (n % 90 != 1)
        )
    world.chatter(T0 - S, T0 + 5 * S)
    rows = [row for row in analyze(world, tmp_path, "--by", "dscp") if row["segment"] == "wan" and row["sent"]]
    classes = [(row["dscp"], row["sent"], row["lost"], row["delay_us"]["p50"]) for row in rows if not row["flow"]]
    assert classes == [(0, 600, 10, 30_000), (46, 300, 0, 10_000)] and len(rows) == 5
