"""Taps that flap or stop, for two_sites.py."""


from rig.two_sites import CONTROL, PCAP, Net, addr, checksum, ip, main, total, udp  # noqa: F401

CARRIERS = {"a-h1": "Blue", "b-h1": "Blue", "a-h2": "Red", "b-h2": "Red"}


class Stopping(Net):
    """In a cluster, a probe whose frames end early exits, and is retired."""

    def feed(self, name):
        super().feed(name)
        if max(self.frames[name])[0] < self.seconds:
            self.pipes[name].stdin.close()
            self.pipes[name].wait()
            self.sj("retire", name)


def two_circuits(edges="", **keys):
    return Stopping(f"a-h1 a-h2 b-h1 b-h2 {edges}", carriers=CARRIERS, circuits=CARRIERS, **keys)


def datagram(n, number, flow=0, src="10.1.0.10", dst="10.2.0.10", **fields):
    return udp(src, dst, 20000 + flow, 5000, n.random.randbytes(64), ident=number, **fields)


def flap(n, tap, on, off):
    n.frames[tap] = [one for one in n.frames[tap] if one[0] % (on + off) < on]


def leaves(frame):
    """Whether one of b's frames takes the outbound fibre. Each fibre has one end's BFD."""
    return frame[26:28] == bytes([10, 2]) and frame[29] != 1


def copied_feed(n, queue=0, first_only=False):
    """Each packet takes Red, in 10 ms, and Blue, in 40 ms after `queue` seconds in the source's router."""
    for k, t in enumerate(n.times(100)):
        packet = datagram(n, k, k % 3)
        if "a-e1" in n.frames:
            n.see("a-e1", t - 1e-4, packet)
        for hand, left, delay in (1, t + queue, 0.04), (2, t, 0.01):
            came = left + delay + n.random.random() / 1000
            n.see(f"a-h{hand}", left, packet)
            n.see(f"b-h{hand}", came, packet)
            if "b-e1" in n.frames and (hand == 2 or not first_only):
                n.see("b-e1", came + 1e-4, packet)


def stop(n, tap):
    """Its capture ends after 4 s."""
    n.frames[tap] = [one for one in n.frames[tap] if one[0] < 4]


def later_rows(n, rows, segment):
    """The path's rows with packets, well after that."""
    own = [row for row in rows if row["segment"] == segment and not row.get("flow") and row["sent"]]
    return [row for row in own if 10 <= row["time"] - n.t0 < 14]


def misses(row, least_us, most_us):
    """Whether the row's delays lie outside the true range, for all their bound."""
    delay = row["delay_us"]
    if not delay or delay["min"] is None:
        return False
    return delay["min"] + delay["error_bound"] < least_us or delay["max"] - delay["error_bound"] > most_us
