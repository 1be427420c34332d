"""A site with no clock source, whose captures share no packet with the others'."""

from dataclasses import replace

from harness import sojourn
from taps import MS, S, T0, World


def behind_a_tunnel(clock_lead, later):
    """Site a sends a packet every 50 ms for 20 s. Site b is recorded for 10 s, from `later` on."""
    world = World({"a": "h1", "b": "h1"})
    near, far = world.taps.values()
    near.blind = lambda time: not T0 <= time < T0 + 10 * S
    far.blind = lambda time: not T0 + later <= time < T0 + later + 10 * S
    far.clock, far.stamp = "", lambda time: time + clock_lead
    for n in range(400):
        time = T0 + n * 50 * MS
        # Nobody can tell which packet a ciphertext is of.
        far.rewrite = lambda packet, at=time + clock_lead: replace(packet, payload=b"%32d" % (at * 7919))
        world.send(time, "a", "b", world.packet("a", "b", src_port=4500, payload=b"%32d" % n))
    world.chatter(T0, T0 + 20 * S)
    return world


def test_a_clock_that_is_ahead_and_a_later_recording_give_the_same_captures(tmp_path):
    ahead, later = behind_a_tunnel(4 * S, 0), behind_a_tunnel(0, 4 * S)
    assert [tap.pcap() for tap in ahead.taps.values()] == [tap.pcap() for tap in later.taps.values()]
    run = sojourn("analyze", *ahead.write(tmp_path), check=False)
    assert run.returncode == 1 and "declare the clock" in run.stderr and "editcap" in run.stderr
