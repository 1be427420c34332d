"""The status gives a dead probe's whole silence, however late the word of it comes."""

import signal
import time

import pytest
from harness import wait_for
from players import stream_all
from taps import S, World


@pytest.mark.parametrize("is_its_own", [False, True])
def test_word_of_a_probe_that_was_held_up_does_not_shorten_its_silence(start_cluster, is_its_own):
    """The collector that is paused has the word from another collector, or from the probe itself."""
    world = World({"a": "h1", "b": "h1"})
    cluster = start_cluster(world.network())
    world.chatter(time.time_ns(), time.time_ns() + 60 * S)
    stream = stream_all(cluster, world)["a-h1"]

    def probe(collector):
        return next(one for one in cluster.get("status", collector)["probes"] if one["name"] == "a-h1")

    heard_by = wait_for(lambda: probe(0)["collector"])
    other = next(place for place, one in enumerate(cluster.collectors) if (one["name"] == heard_by) == is_its_own)
    cluster.signal(cluster.collectors[other]["name"], signal.SIGSTOP)
    time.sleep(1)
    stream.process.kill()
    time.sleep(6)
    cluster.signal(cluster.collectors[other]["name"], signal.SIGCONT)
    time.sleep(1)
    assert probe(other)["silent_seconds"] >= 6
