#!/usr/bin/python3 -B
# bug: witness-3, slow
"""P116, P106, P107: a follower waits out outages, and a command leaves a collector that is cut off. c1 is cut off,
and then a watch is applied. Its follower reads from c2, and `flows` names c1 first. c2 is then restarted.
--control does not cut c1 off."""
import signal
import time
from rig.fault_case import CONTROL, World, main


def play(case):
    api = case.relay()
    case.until(1)
    pairs = [] if CONTROL else case.between(["c1"], case.collectors + case.etcd)
    case.cut(pairs)
    time.sleep(2)
    case.apply(case.config.read_text() + '[[watch]]\nname = "video"\ndst_port = 5000\n')
    follower = case.spawn(
        "follower", "flows", *api[2:4], *api[:2], *api[4:], "--watch", "video", "--follow", "--format", "jsonl"
    )
    time.sleep(6)
    once = case.command("flows", *api, "--watch", "video", "--last", "3s", "--state", "final")
    if follower.poll() is not None or not (case.out / "follower.out").read_text():
        raise RuntimeError("the follower did not start")
    case.kill("c2", signal.SIGTERM)
    time.sleep(0.5)
    case.start("c2")
    time.sleep(6)
    return once.returncode == 0 and follower.poll() is None, (
        f"`flows` exited {once.returncode}: {once.stderr.strip()!r}. The follower's exit status is "
        f'{follower.poll()}: {(case.out / "follower.err").read_text()[-130:].strip()!r}'
    )


main(play, World(sites=["ops", "east"], rate=300))
