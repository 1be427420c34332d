#!/usr/bin/python3 -B
# bug: plumb-8, slow
"""While the far probe sheds, a watch whose datagrams are torn is thinned harder than unwatched flows. --control:
the watch's datagrams arrive whole."""
from rig.sampled_sites import CONTROL, World, frame, ip, main, network, udp_body


def case(c):
    w, S = World(14), ip("10.2.0.9")
    for n in range(20):
        w.stream((ip(f"10.1.0.{n+1}"), S, 30000 + n, 5000), 600)
    f = (ip("10.1.5.1"), S, 40003, 7002)
    for n, when in enumerate(w.times(100), 1):
        b = udp_body(f, w.luck.randbytes(592))
        for k in range(3):
            piece = frame(f[0], S, 17, b[200 * k : 200 * k + 200], n, frag=25 * k | (0x2000 if k < 2 else 0))
            w.taps["a-h"].append((when + k * 0.0003, piece))
            if k != 1 or CONTROL:
                w.taps["b-h"].append((when + 0.02 + k * 0.0003, piece))
    c.start(network(2, (2000, 10), '[[watch]]\nname = "w"\ndst_port = 7002\n'))
    s = c.play(w)
    rows = c.rows("flows", s + 2, s + 13)
    own, rest = ([r for r in rows if r["flow"]["dst_port"] == port] for port in (7002, 5000))

    def rate(rows):
        return max((r["one_in"] for r in rows), default=None)

    return (
        not own or rate(own) > rate(rest),
        f"the watch has {sum(r['sent'] for r in own)} samples at up to 1 in {rate(own)}; other flows 1 in {rate(rest)}",
    )


main(case)
