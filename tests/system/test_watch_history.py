"""A watch's availability in time when it had another name, or none."""

from harness import sojourn, wait_for
from known_traffic import START
from test_report import CASES, MINUTE, Traffic, apply, network_of

SITES = {"dead": CASES["dead"]}


def network_with(name, port=7002):
    watch = f'watch = [{{name = "{name}", dst_port = {port}}}]\n'
    return network_of(SITES, watch + f'sla = [{{watch = "{name}", min_availability_percent = 99}}]\n')


def play(cluster, begin):
    """30 s, of which the flow to port 7002 is dead for 10."""
    traffic = Traffic(SITES)
    for tick in range(300):
        traffic.send("dead", begin + tick / 10 + 0.005)
        traffic.send("dead", begin + tick / 10 + 0.01, lost=100 <= tick < 200, port=7002)
    traffic.play(cluster, begin, begin + 30)


def proven_line(cluster, end):
    report = sojourn("report", "--dir", cluster.dir, "--start", START, "--end", end).stdout
    sojourn("verify", "-", "--dir", cluster.dir, input=report)
    (line,) = (line for line in cluster.get("report", start=START, end=end)["lines"] if line["watch"])
    return line["outcome"], line["unavailable_seconds"], line["outages"], round(line["availability_low_percent"])


def test_a_renamed_watch_keeps_its_outages_and_a_new_one_claims_no_earlier_time(start_cluster):
    cluster = start_cluster(network_with("old"), 1)
    play(cluster, 0)
    assert proven_line(cluster, START + 30) == ("breached", 10, 1, 67)
    apply(cluster, network_with("new"))
    assert proven_line(cluster, START + 30) == ("breached", 10, 1, 67)
    play(cluster, 38)  # The seconds before it were closed with the first capture.
    assert proven_line(cluster, MINUTE["end"])[:3] == ("breached", 20, 2)
    apply(cluster, network_with("wider", '"7002-7003"'))
    assert proven_line(cluster, START + 30) == ("inconclusive", 0, 0, 0)


def test_the_flows_of_an_edited_watch_name_the_time_before_the_edit(start_cluster):
    cluster = start_cluster(network_with("command"), 1)
    play(cluster, 0)
    assert not cluster.get("flows", watch="command", **MINUTE)["omissions"]
    apply(cluster, network_with("command", 7003))
    wait_for(lambda: not cluster.get("flows", watch="command", **MINUTE)["rows"])
    for page in (
        cluster.get("flows", watch="command", **MINUTE),
        cluster.get("stream", kind="flow", watch="command", wait=0, **MINUTE),
    ):
        assert [omission["kind"] for omission in page["omissions"]] == ["renamed"]
