"""The two ends of a lane sample one time under different versions of the network file."""

from dataclasses import replace

from harness import sojourn
from players import final_rows
from taps import MS, S, T0, World
from test_odd_captures import steady, totals

THIRD_SITE = '"10.3.0.0/16"'


def totals_across_an_apply(start_cluster, folder, world, old_prefixes, new_prefixes):
    """b reads its capture before the third site's prefixes change, and a after."""
    world.write(folder)
    cluster = start_cluster(world.network().replace(THIRD_SITE, old_prefixes), 1)
    assert cluster.run("b-h1", "--read", folder / "b-h1.pcap").wait(60) == 0
    changed = folder / "changed.toml"
    changed.write_text(world.network().replace(THIRD_SITE, new_prefixes))
    sojourn("apply", "--config", changed, "--dir", cluster.dir)
    probes = [cluster.run(name, "--read", folder / f"{name}.pcap") for name in ("a-h1", "c-h1")]
    assert [probe.wait(60) for probe in probes] == [0, 0]
    return totals(final_rows(cluster, T0, T0 + 10 * S))


def test_a_third_sites_new_prefix_hides_no_loss(start_cluster, tmp_path):
    world = World({"a": "h1", "b": "h1", "c": "h1"})
    steady(world, lose=lambda n: n % 50 == 25)
    found = totals_across_an_apply(start_cluster, tmp_path, world, THIRD_SITE, THIRD_SITE + ', "10.33.0.0/16"')
    assert found["lost"] == 20


def test_one_that_only_the_near_end_takes_for_the_far_sites_gives_no_loss(start_cluster, tmp_path):
    world = World({"a": "h1", "b": "h1", "c": "h1"})
    steady(world)
    for n in range(20):
        world.send(T0 + n * 500 * MS + MS, "a", "b", replace(world.packet("a", "b"), dst="10.2.0.200"), reach=1)
    found = totals_across_an_apply(start_cluster, tmp_path, world, THIRD_SITE + ', "10.2.0.128/25"', THIRD_SITE)
    assert (found["lost"], found["unknown"]) == (0, 20)
