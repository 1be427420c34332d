"""Captures in which a tap sees nothing for a while."""

import struct

from rig.replayed_cluster import Traffic


class BlindTraffic(Traffic):
    def __init__(self, probe, begin, end):
        super().__init__()
        self.probe, self.dark = probe, range(self.origin + begin, self.origin + end)

    def write(self, probe, begin, end, file):
        super().write(probe, begin, end, file)
        data, at = file.read_bytes(), 24
        kept = [data[:at]]
        while at < len(data):
            second, _, size, _ = struct.unpack_from("<IIII", data, at)
            if probe != self.probe or second not in self.dark:
                kept.append(data[at : at + 16 + size])
            at += 16 + size
        file.write_bytes(b"".join(kept))
