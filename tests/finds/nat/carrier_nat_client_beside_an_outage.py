#!/usr/bin/python3 -B
# bug: cases-5
"""The carrier translates one subnet of a, which talks to a server in b. Other hosts' lost packets to that server's
subnet are `address_moved`.

Options: --control (no translation), --cluster, --one-in N (1), --seed N. """
from rig.analyzed_taps import CONTROL, Taps, network, option, run, total, udp


def main():
    taps, dropped = Taps(30), 0
    taps.background()
    client, server = "10.1.50.4", "10.2.7.1"
    public = client if CONTROL else "192.0.2.77"
    for n, time in enumerate(taps.times(50)):
        question, answer = taps.random.randbytes(100), taps.random.randbytes(100)
        taps.see("a-h", time, udp(client, server, 41000, 6000, question, n))
        taps.see("b-h", time + 0.020, udp(public, server, 41000, 6000, question, n, ttl=61))
        taps.see("b-h", time + 0.021, udp(server, public, 6000, 41000, answer, n))
        taps.see("a-h", time + 0.041, udp(server, client, 6000, 41000, answer, n, ttl=61))
    for n, time in enumerate(taps.times(100)):
        is_dropped = 8 <= time < 20
        dropped += is_dropped
        taps.carry(
            time,
            udp("10.1.3.3", "10.2.7.2", 42000, 5004, taps.random.randbytes(100), n),
            ("a-h", "b-h")[: 2 - is_dropped],
        )
    got = total(taps.analyze(network(option("--one-in", 1))), when=range(8, 20), dst_port=5004)
    return (
        got["sent"] > 30 and got["lost"] >= 0.99 * got["sent"],
        f"the carrier dropped all {dropped} packets of an untranslated flow; wan has {dict(got)}",
    )


run(main)
