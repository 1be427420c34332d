"""Every packet takes two carriers while a hand-off is silent or off. No row may lose one, or time the wrong copy."""

import itertools
from dataclasses import replace

import pytest
from frames import plain
from random_ways import SECONDS, Graph
from taps import MS, S, T0, US

HAND_OFFS = ["a-red", "a-blue", "b-red", "b-blue"]
WAN_MS = {"red": 10, "blue": 40}
CASES = itertools.product(HAND_OFFS, ["off", "silent"], ["", "a", "b", "ab", "B", "aB"], [0, 4, 30])


def copied_flow(edges, queue_ms):
    """Blue's copies wait `queue_ms` in the source's router. Only the first copy reaches an edge that is in capitals."""
    circuits = {tap: tap[2:] for tap in HAND_OFFS} | {f"{site}-edge": "" for site in edges.lower()}
    world = Graph({"a": [], "b": []}, circuits, ["b"])
    for time in range(T0, T0 + SECONDS * S, 23 * MS):
        frames = plain(world.packet("a", "b", src_port=7000))
        for tap in world.edge("a"):
            world.taps[tap].hear(time - 100 * US, frames)
        for carrier, left in ("red", time), ("blue", time + queue_ms * MS):
            came = left + WAN_MS[carrier] * MS + world.random.randrange(300 * US)
            world.taps[f"a-{carrier}"].hear(left, frames)
            world.taps[f"b-{carrier}"].hear(came, frames)
            for tap in world.edge("b") if carrier == "red" or "b" in edges else []:
                world.taps[tap].hear(came + 100 * US, frames)
    return world


def true_delay_ms(row):
    """That of the first copy, to within 0.6 ms."""
    if row["segment"] == "wan":
        return WAN_MS[row["from"][2:]]
    return WAN_MS["red"] if row["segment"] == "end_to_end" else 0


@pytest.mark.parametrize("tap, fault, edges, queue_ms", CASES)
def test_no_row_is_wrong(tap, fault, edges, queue_ms):
    world = copied_flow(edges, queue_ms)
    returns = T0 + (SECONDS + 5) * S if fault == "silent" else float("inf")
    world.taps[tap].blind = lambda time: T0 + 4 * S < time < returns
    rows = [row for row in world.analyze()[0] if row["src_site"] == "a" and row["time"] >= T0 // S + 10]
    assert not any(row["lost"] for row in rows)
    for row in (row for row in rows if row["delay_us"] and row["delay_us"]["min"] is not None):
        delay, truth = row["delay_us"], 1000 * true_delay_ms(row)
        assert truth <= delay["min"] + delay["error_bound"] and delay["max"] - delay["error_bound"] <= truth + 600, row
    healthy = [row for row in rows if row["segment"] == "wan" and row["from"][2:] != tap[2:]]
    assert sum(row["delivered"] for row in healthy) >= (SECONDS - 10) * 43


@pytest.mark.parametrize("dropped", [0, 1])
def test_the_same_data_beside_a_tap_that_blinks_gives_an_edited_flow_no_loss(dropped):
    """Red edits a flow, or drops it. Blue carries the same data between other hosts, and its near tap misses 1 s."""
    world = Graph({"a": [], "b": []}, dict.fromkeys(HAND_OFFS, ""), ["b"])
    for time in range(T0, T0 + SECONDS * S, 20 * MS):
        packet = world.packet("a", "b", src_port=7000)
        world.taps["a-red"].hear(time, plain(packet))
        if not dropped:
            world.taps["b-red"].hear(time + 10 * MS, plain(replace(packet, payload=b"x" + packet.payload[1:])))
        other = plain(replace(packet, src="10.1.0.77", dst="10.2.0.77"))
        world.taps["b-blue"].hear(time + 20 * MS, other)
        if not T0 + 12 * S < time < T0 + 13 * S:
            world.taps["a-blue"].hear(time, other)
    lost = sum(row["lost"] for row in world.analyze()[0] if row["segment"] == "wan")
    assert lost >= 50 * (SECONDS - 2) if dropped else lost == 0


@pytest.mark.parametrize("queue_ms", [15, 30, 300])
def test_with_no_edge_a_copy_that_waits_at_the_source_is_no_second_packet(queue_ms):
    world = copied_flow(edges="", queue_ms=queue_ms)
    blue = world.taps["b-blue"]
    blue.frames = [one for number, one in enumerate(blue.frames) if number % 10]
    rows = [row for row in world.analyze()[0] if row["segment"] == "end_to_end"]
    packets = len(range(T0, T0 + SECONDS * S, 23 * MS))
    assert not any(row["lost"] for row in rows)
    assert sum(row["sent"] for row in rows) == sum(row["delivered"] for row in rows) == packets
