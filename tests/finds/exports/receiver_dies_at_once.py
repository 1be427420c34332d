#!/usr/bin/python3 -B
# bug: witness-4, slow
"""P224, P120: a TCP receiver that dies loses only what it had left unread for over 3 s. `export --follow --last 10m
--cursor-file` sends to a receiver that dies 0.5 s after it accepts, having read nothing, and returns at once.
--control gives --start in place of --last."""
import socket
import struct
import time
from rig.fault_case import CONTROL, World, main


def seconds_in(data):
    """Each record begins with its start and end in milliseconds."""
    return lambda t: struct.pack(">QQ", t * 1000, t * 1000 + 1000) in data


def play(case):
    api = case.relay()
    server = socket.create_server(("127.0.0.1", 4739))
    server.settimeout(20)
    case.final_through(12)
    case.spawn(
        "export",
        "export",
        *api,
        "--rows",
        "path",
        "--segment",
        "wan",
        "--src-site",
        "east",
        "--to",
        "tcp://127.0.0.1:4739",
        "--follow",
        "--cursor-file",
        case.out / "place",
        *(("--start", case.t0) if CONTROL else ("--last", "10m")),
    )
    link = server.accept()[0]
    time.sleep(0.5)
    link.close()
    link, data, end = server.accept()[0], b"", time.time() + 5
    link.settimeout(10)
    while time.time() < end:
        data += link.recv(1 << 20)
    owed = [row["time"] for row in case.rows("paths", segment="wan", src_site="east", start=case.t0, end=case.t0 + 12)]
    missing = [t for t in owed if not seconds_in(data)(t)]
    if not owed:
        raise RuntimeError("no rows")
    return (
        not missing,
        f"the receiver never got {len(missing)} of the first {len(owed)} rows, and got "
        f"{sum(map(seconds_in(data), range(case.t0 + 12, case.t0 + 60)))} later ones",
    )


main(play, World(sites=["ops", "east"], rate=300))
