"""Which of a site's two taps is named for the doubt that one of them caused."""

from dataclasses import replace

from players import analyze
from taps import MS, S, T0, World


def rows_when_red_fails(folder, down, blind_tap, blind_seconds, way_back, names_carriers=False):
    """Each of b's two subnets keeps to one carrier, and Red is `down` towards b for some ticks of 20 ms. `way_back`
    gives the carrier of an answer, or None."""
    world = World({"a": "h1 h2", "b": "h1 h2"})
    for tap in list(world.taps.values()) * names_carriers:
        tap.clock += '\ncarrier = "%s"' % ("Blue" if tap.name.endswith("1") else "Red")
    world.taps[blind_tap].blind = lambda time: (time - T0) // S in blind_seconds
    world.taps[blind_tap].declares_drops = True
    for tick in range(1000):
        time = T0 + tick * 20 * MS
        for via in 0, 1:
            host = world.host("b", number=9 + 256 * via)
            is_down = via == 1 and tick in down
            question = replace(world.packet("a", "b", src_port=7000), dst=host)
            world.send(time, "a", "b", question, via=via, reach=2 - is_down)
            if (back := way_back(via, is_down)) is not None:
                world.send(time + MS, "b", "a", replace(world.packet("b", "a", src_port=7001), src=host), via=back)
    world.chatter(T0 - S, T0 + 24 * S)
    return [row for row in analyze(world, folder) if row["src_site"] == "a" and row["segment"] == "wan"]


def test_answers_that_a_blind_tap_missed_put_no_blame_on_its_partner(tmp_path):
    """Red fails just before its tap at b sees again."""
    rows = rows_when_red_fails(tmp_path, range(475, 750), "b-h2", range(7, 10), lambda via, _: via, names_carriers=True)
    causes = [cause for row in rows for cause in row["unknown_because"]]
    assert {cause["probe"] for cause in causes if cause["reason"] == "inconclusive"} == {"b-h2"}
    assert sum(row["lost"] for row in rows if row["flow"] is None) >= 50


def test_a_near_tap_that_may_have_missed_answers_is_named_and_no_far_one(tmp_path):
    """All answers come by Blue, whose tap at a goes blind while Red is down."""
    rows = rows_when_red_fails(tmp_path, range(300, 650), "a-h1", range(8, 15), lambda _, down: None if down else 0)
    assert {cause["probe"] for row in rows if row["from"] == "a-h2" for cause in row["unknown_because"]} == {"a-h1"}
