#!/usr/bin/python3 -B
# bug: capture-8, slow
"""The host starts to use a port that a probe reads by XDP, and gets none of its frames.

A program starts to listen there for one protocol, as a PTP client does before it first speaks. --control starts it
before the probe. With --renamed, the port is renamed and given an address instead, and its control keeps the name.
"""
import json
import socket
import sys

from rig.veth_probes import CONTROL, ETHERNET, Flow, frame, main, network, sh, udp

RENAMED = "--renamed" in sys.argv


def listen():
    if RENAMED:
        listener = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        listener.bind(("", 5000))
    else:
        listener = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
        listener.bind(("port", 0x88F7))
    listener.setblocking(False)
    return listener


def test(rig):
    rig.up(network())
    rig.tap("port")
    address = bytes.fromhex(json.loads(sh("ip -j link show dev port"))[0]["address"].replace(":", ""))
    listener = listen() if CONTROL else None
    rig.probe("a1", "--interface", "port")
    rig.await_log("a1", "reporting to")
    listener = listener or listen()
    data = (bytes.fromhex("011b19000000") + ETHERNET[6:] + b"\x88\xf7").ljust(78, b"\0")
    if RENAMED:
        name = "port" if CONTROL else "lan0"
        sh(
            f"ip link set dev port down && ip link set dev port name {name} && ip addr add 192.0.2.1/30 dev {name} && "
            f"ip link set dev {name} up"
        )
        data = address + frame(udp("192.0.2.2", "192.0.2.1", 5000, 5000, b"hello"))[6:]
    rig.play([Flow("early", lambda n: data, 5, ["port"], [])], 10)
    got = 0
    try:
        while listener.recv(2000):
            got += 1
    except BlockingIOError:
        pass
    return got < 35, f"the host got {got} of 50 frames in the 10 s after it began to use the port"


main(test)
