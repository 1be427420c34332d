"""Which of a site's two taps is named for the doubt that one of them caused."""

from dataclasses import replace

from players import analyze
from taps import MS, S, T0, World


def test_answers_that_a_blind_tap_missed_put_no_blame_on_its_partner(tmp_path):
    """Each of b's two subnets keeps to one carrier. Red fails towards b just before its tap there sees again."""
    world = World({"a": "h1 h2", "b": "h1 h2"})
    for tap in world.taps.values():
        tap.clock += '\ncarrier = "%s"' % ("Blue" if tap.name.endswith("1") else "Red")
    world.taps["b-h2"].blind = lambda time: 7 * S <= time - T0 < 10 * S
    world.taps["b-h2"].declares_drops = True
    for tick in range(1000):
        time = T0 + tick * 20 * MS
        for via in 0, 1:
            host = world.host("b", number=9 + 256 * via)
            is_down = via == 1 and 475 <= tick < 750
            question = replace(world.packet("a", "b", src_port=7000), dst=host)
            world.send(time, "a", "b", question, via=via, reach=2 - is_down)
            world.send(time + MS, "b", "a", replace(world.packet("b", "a", src_port=7001), src=host), via=via)
    world.chatter(T0 - S, T0 + 24 * S)
    rows = [row for row in analyze(world, tmp_path) if row["src_site"] == "a" and row["segment"] == "wan"]
    causes = [cause for row in rows for cause in row["unknown_because"]]
    assert {cause["probe"] for cause in causes if cause["reason"] == "inconclusive"} == {"b-h2"}
    assert sum(row["lost"] for row in rows if row["flow"] is None) >= 50


def test_a_near_tap_that_may_have_missed_answers_is_named_and_no_far_one(tmp_path):
    """The same subnets. Red fails towards b, and a's tap on Blue, which hears all the answers, goes blind."""
    world = World({"a": "h1 h2", "b": "h1 h2"})
    world.taps["a-h1"].blind = lambda time: 8 * S <= time - T0 < 15 * S
    world.taps["a-h1"].declares_drops = True
    for tick in range(1000):
        time = T0 + tick * 20 * MS
        for via in 0, 1:
            host = world.host("b", number=9 + 256 * via)
            is_down = via == 1 and 300 <= tick < 650
            question = replace(world.packet("a", "b", src_port=7000), dst=host)
            world.send(time, "a", "b", question, via=via, reach=2 - is_down)
            if not is_down:
                world.send(time + MS, "b", "a", replace(world.packet("b", "a", src_port=7001), src=host), via=0)
    world.chatter(T0 - S, T0 + 24 * S)
    rows = [row for row in analyze(world, tmp_path) if row["from"] == "a-h2" and row["segment"] == "wan"]
    assert {cause["probe"] for row in rows for cause in row["unknown_because"]} == {"a-h1"}
