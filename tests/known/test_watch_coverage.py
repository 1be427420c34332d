"""An open bug in a watch's line: journal/watch-coverage.md."""

from players import final_rows
from taps import MS, S, T0, World


def test_watch_coverage_weighs_blind_seconds_against_all_of_a_thin_watchs_time(start_cluster):
    world = World({"a": "h1", "b": "h1"}, one_in=4096)
    world.extra_settings = '[[watch]]\nname = "w"\ndst_port = 9000\none_in = 1\n'
    world.extra_settings += '[[sla]]\nwatch = "w"\nmax_loss_percent = 1\n'
    for second in range(5, 1000, 10):
        world.send(T0 + second * S, "a", "b")
    world.chatter(T0 - S, T0 + 1004 * S, 200 * MS)
    cluster = start_cluster(world.network(), 1)
    # The sending probe is off for 40 s.
    for name, begin, end in ("a-h1", -1, 480), ("a-h1", 520, 1005), ("b-h1", -1, 1005):
        tap, capture = world.taps[name], cluster.dir.parent / f"{name}-{end}.pcap"
        frames = tap.frames
        tap.frames = [frame for frame in frames if T0 + begin * S <= frame[0] < T0 + end * S]
        capture.write_bytes(tap.pcap())
        tap.frames = frames
        assert cluster.run(name, "--read", capture).wait(60) == 0
    final_rows(cluster, T0, T0 + 1000 * S)
    lines = cluster.get("report", start=T0 // S, end=T0 // S + 1000, src_site="a")["lines"]
    assert 95 < lines[-1]["coverage_percent"] < 97
