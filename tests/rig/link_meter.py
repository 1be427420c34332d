"""Meters the IP bytes between a site's probes and the collectors, by the kernel's stamps on the rig's own links."""

import socket
import struct
import threading

SO_TIMESTAMPNS, SO_RCVBUFFORCE, ALL_PROTOCOLS = 35, 33, 3


class Meter:
    def __init__(self, case, site):
        self.frames, self.link_mbps = [], case.world.link_mbps
        for number, name in enumerate(case.ip):
            if name.startswith(f"{site}-"):
                threading.Thread(target=self.listen, args=[f"v{number}"], daemon=True).start()

    def listen(self, interface):
        tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
        tap.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 26)
        tap.bind((interface, ALL_PROTOCOLS))
        while True:
            try:
                head, notes, _, address = tap.recvmsg(64, 64)
            except OSError:
                return
            if head[12:14] == b"\x08\x00" and 7441 in struct.unpack_from("!HH", head, 34):
                seconds, nanos = struct.unpack("qq", notes[0][2])
                way = "in" if address[2] == socket.PACKET_OUTGOING else "out"
                self.frames.append((seconds + nanos / 1e9, way, struct.unpack_from("!H", head, 16)[0]))

    def percent(self, start, end, way="out"):
        """Of the link: the mean, and the busiest 100 ms."""
        own = sorted((at, size) for at, one, size in self.frames if one == way and start <= at < end)
        first = held = most = 0
        for at, size in own:
            held += size
            while own[first][0] <= at - 0.1:
                held, first = held - own[first][1], first + 1
            most = max(most, held)
        one_percent = self.link_mbps * 1e6 / 8 / 100
        return round(sum(size for _, size in own) / (end - start) / one_percent, 2), round(most * 10 / one_percent, 2)
