"""A follower of the stream gets the backlog that was waiting, and a tunnel's share with the rows of its time."""

from concurrent.futures import ThreadPoolExecutor

from harness import wait_for
from known_traffic import START
from taps import MS, S, World
from test_report import CASES, Traffic, network_of, through_a_tunnel


def test_the_stream_gives_a_new_tunnels_share_with_the_rows_of_its_time(start_cluster):
    """A follower is waiting as the tunnel's first seconds turn final."""
    cases = {"tunnel": CASES["tunnel"]}
    cluster, traffic = start_cluster(network_of(cases, ""), 1), Traffic(cases)
    cursor = cluster.get("stream", segment="wan", start=START, wait=0)["next"]
    for tick in range(500):
        traffic.send("tunnel", tick / 100 + 0.005)
        through_a_tunnel(traffic, tick / 100 + 0.007, lost=False)
    with ThreadPoolExecutor() as pool:
        page = pool.submit(cluster.get, "stream", segment="wan", cursor=cursor, wait=25)
        traffic.play(cluster, 0, 5)
    if not page.result()["rows"]:
        raise RuntimeError("no row came")
    assert "unseen" in page.result()


def test_a_stream_with_no_window_has_the_backlog_that_was_waiting(start_cluster, tmp_path):
    world = World({site: "h1" for site in "abc"})
    for tick in range(600):
        for destination in "bc":
            world.send(START * S + tick * 100 * MS, "a", destination)
    world.chatter((START - 1) * S, (START + 64) * S)
    world.write(tmp_path)
    cluster = start_cluster(world.network(), 1)

    def play_until_final(sites, destination):
        for probe in [cluster.run(f"{site}-h1", "--read", tmp_path / f"{site}-h1.pcap") for site in sites]:
            probe.wait(60)
        # The newest seconds turn final before the backlog does.
        whole = {"start": START, "end": START + 60, "segment": "wan", "dst_site": destination, "state": "final"}
        wait_for(lambda: len(cluster.rows(**whole)) == 60)

    play_until_final("ab", "b")
    cursor = cluster.get("stream", segment="wan", wait=0)["next"]
    play_until_final("c", "c")
    rows = cluster.get("stream", segment="wan", cursor=cursor, wait=1)["rows"]
    assert len([row for row in rows if row["dst_site"] == "c"]) == 60
