"""Open bugs of clocks."""

from random_sources import Net
from test_disabled_units import passes


def legs_and_paths(rows, **wanted):
    return [row for row in rows if row["delay_us"] and not row["flow"] and wanted.items() <= row.items()]


def test_b141_a_live_row_does_not_trust_a_source_that_a_third_site_has_just_contradicted():
    net = Net({"a": [], "b": [], "c": []}, "a-red b-red c-red", seconds=8)
    net.ms["a-red", "c-red"] = net.ms["c-red", "a-red"] = 60
    net.error["a-red"] = lambda time: 0.04
    net.both_ways("a-red c-red", start=3)
    net.both_ways("a-red b-red", start=3)
    try:
        rows = legs_and_paths(net.live(), dst_site="c", segment="wan")
    finally:
        net.close()
    if not rows:
        raise RuntimeError("nothing was timed")
    assert not net.wrong(rows, 0.1)


def test_b49_a_step_and_back_that_one_packet_proves_widens_the_bounds():
    assert passes("clock_test", "AStepAndBackThatOnePacketProves")
