"""Open bugs of packets whose second copy waits in the source's router (journal/bugs/farrier-5.md)."""

from test_copies_beside_blind_taps import copied_flow


def test_farrier_5_end_to_end_loses_no_packet_that_the_other_carrier_delivered():
    world = copied_flow(edges="", queue_ms=30)
    blue = world.taps["b-blue"]
    blue.frames = [one for number, one in enumerate(blue.frames) if number % 10]
    rows = [row for row in world.analyze()[0] if row["segment"] == "end_to_end"]
    if not any(row["delivered"] for row in rows):
        raise RuntimeError("nothing was delivered")
    assert not any(row["lost"] for row in rows)
