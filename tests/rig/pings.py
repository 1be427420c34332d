"""Traffic for plumb-1 to 3. A packet that is `gone` takes a way past the far tap, and is answered."""
import collections
import struct
import sys

from rig.sampled_sites import analyze, checksum, frame, ip, udp


def rev(f):
    return (f[1], f[0], f[3], f[2])


def bg(w, rate=200, f=(ip("10.1.9.1"), ip("10.2.9.1"), 6000, 6000), far=None, gone=lambda t: False, backgone=True):
    far = far or f
    for n, t in enumerate(w.times(rate)):
        d = w.luck.randbytes(32)
        e = w.luck.randbytes(32)
        w.send(t, f, udp(f, d, n), None if gone(t) else udp(far, d, n, 0, 60))
        if gone(t) and backgone:
            w.taps["a-h"].append((t + 0.041, udp(rev(f), e, n, 0, 60)))
        else:
            w.back(t + 0.021, udp(rev(far), e, n), udp(rev(f), e, n, 0, 60))


def icmp(s, d, k, n, data, ttl=64):
    r = struct.pack("!HH", 7, n & 65535) + data
    return frame(s, d, 1, struct.pack("!BBH", k, 0, checksum(bytes([k, 0, 0, 0]) + r)) + r, n, 0, ttl)


def ping(w, s, d, rate, lost, fs=None):
    fs = fs or s
    for n, t in enumerate(w.times(rate), w.luck.randrange(60000)):
        x = w.luck.randbytes(32)
        is_lost = lost(t)
        w.send(t, (s, d, 0, 0), icmp(s, d, 8, n, x), None if is_lost else icmp(fs, d, 8, n, x, 60))
        if not is_lost:
            w.back(t + 0.021, icmp(d, fs, 0, n, x), icmp(d, s, 0, n, x, 60))


A = ip("10.1.0.5")
B = ip("10.2.0.9")
PB = ip("198.51.2.1")
PA = ip("198.51.1.1")


def g(t):
    return 8 < t < 16


def oneway(w, f, far, gone):
    for n, t in enumerate(w.times(200)):
        d = w.luck.randbytes(32)
        w.send(t, f, udp(f, d, n), None if gone(t) else udp(far, d, n, 0, 60))


def fates(cluster, w, text):
    """Of the flow rows from a to b. With --live they come from probes and collectors, and otherwise from `analyze`."""
    if "--live" in sys.argv:
        cluster.start(text)
        start = cluster.play(w)
        rows = cluster.rows("flows", start + 2, start + w.seconds - 1)
    else:
        rows = [r for r in analyze(w, text) if r["flow"] and r["segment"] == "wan" and r["src_site"] == "a"]
    k = collections.Counter()
    for r in rows:
        k.update({x: r[x] for x in ("delivered", "lost", "unknown")})
        k.update(x["reason"] for x in r["unknown_because"])
    assert k["delivered"]
    return +k
