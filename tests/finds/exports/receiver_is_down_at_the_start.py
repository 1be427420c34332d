#!/usr/bin/python3 -B
# bug: sums-11, slow
"""P224, P116: `export --follow` exits at once if its TCP receiver is down when it starts.

The receiver begins to listen 3 s after the command. --control has it listen from the start.
"""

import socket
import time

from rig.replayed_cluster import CONTROL, SOJOURN, T0, Traffic, main, network


def test(rig):
    rig.start(network({"north": {"n": "Blue"}, "ops": {"o": "Blue"}}))
    traffic = Traffic()
    for tick in range(200):
        traffic.send(tick / 10, "n", "o", "10.1.0.1", "10.2.0.1")
    rig.play(traffic, 0, 20)
    receiver = socket.create_server(("127.0.0.1", 4739)) if CONTROL else None
    export = rig.spawn(
        [
            SOJOURN,
            "export",
            "--dir",
            rig.dir,
            "--to",
            "tcp://127.0.0.1:4739",
            "--follow",
            "--start",
            T0,
            "--cursor-file",
            rig.folder / "place",
            "--retry-interval",
            1,
        ]
    )
    time.sleep(3)
    receiver = receiver or socket.create_server(("127.0.0.1", 4739))
    receiver.settimeout(8)
    try:
        connection, _ = receiver.accept()
        time.sleep(2)
        records = connection.recv(1 << 20).count(b"end_to_end")
    except TimeoutError:
        records = 0
    print((rig.folder / "log").read_text().splitlines()[-1])
    state = "runs" if export.poll() is None else f"exited {export.returncode}"
    return records < 20, f"the receiver got {records} of 20 records, and the command {state}"


main(test)
