"""An open bug in what a carrier's report awaits: journal/fresh15-1.md."""

from harness import wait_for
from taps import S, T0, World


def test_fresh15_1_a_total_awaits_a_tunnel_whose_edges_are_both_late(start_cluster, tmp_path):
    world, late = World({"a": "e1 h1", "b": "h1", "c": "e1 h1", "d": "h1"}), ["a-e1", "c-e1"]
    for tick in range(200):
        time, packet = T0 + tick * S // 10, world.packet("a", "c")
        world.send(time, "b", "d")
        for delay, name in enumerate(late):
            world.taps[name].hear(time + delay * S // 50, world.taps[name].wire(packet))
    world.chatter(T0 - S, T0 + 30 * S)
    world.extra_settings = "[[sla]]\nmax_loss_percent = 3\n"
    cluster = start_cluster(world.network().replace('"handoff"', '"handoff"\ncarrier = "Blue"'), 1)
    world.write(tmp_path)

    def total_after(names, final_lines):
        def total():
            report = cluster.get("report", start=T0 // S + 5, end=T0 // S + 15, carrier="Blue")
            return sum(line["state"] == "final" for line in report["lines"]) >= final_lines and report["total"]

        for probe in [cluster.run(name, "--read", tmp_path / f"{name}.pcap") for name in names]:
            probe.wait(60)
        return wait_for(total, 10)

    early = total_after(world.taps.keys() - late, 1)
    assert early["state"] == "provisional" or early["outcome"] == total_after(late, 2)["outcome"]
