"""Captures across a NAT, for the tests of what is lost there."""

from collections import Counter
from dataclasses import replace

from frames import plain
from taps import MS, S, T0, World


class Translated(World):
    """Site n also lists the public addresses 198.51.n.0/24. `keys` are more lines for each site's table."""

    def __init__(self, one_in=1, sites=None, keys=None, seed=7):
        super().__init__(sites or {"a": "h1", "b": "h1"}, one_in='"auto"' if one_in == "auto" else one_in, seed=seed)
        self.keys = keys or {}

    def network(self):
        text = super().network()
        for n, site in enumerate(self.sites, 1):
            text = text.replace(f'"fd00:{n}::/32"]', f'"fd00:{n}::/32", "198.51.{n}.0/24"]\n{self.keys.get(site, "")}')
        return text

    def carry(self, time, *sightings):
        """Each is a tap and the packet as that sees it, 10 ms after the one before."""
        for hop, (tap, packet) in enumerate(sightings):
            self.taps[tap].hear(time + hop * 10 * MS, plain(replace(packet, ttl=63 - hop)))

    def background(self, seconds, per_second=100):
        """Untranslated traffic both ways, between subnets of its own."""
        for n in range(seconds * per_second):
            for src, dst in ("ab", "ba"):
                hosts = {"src": self.host(src, number=9 * 256), "dst": self.host(dst, number=9 * 256)}
                self.send(T0 + n * S // per_second, src, dst, replace(self.packet(src, dst, src_port=6000), **hosts))
        self.chatter(T0 - S, T0 + (seconds + 4) * S)


def fates(rows, segment="wan", path=("a", "b"), **flow):
    """Of a path's flow rows that have these fields: the counts, and how many rows give each reason."""
    found = Counter()
    for row in rows:
        is_placed = (row["segment"], row["src_site"], row["dst_site"]) == (segment, *path)
        if is_placed and row["flow"] and flow.items() <= row["flow"].items():
            found.update({count: row[count] for count in ("delivered", "lost", "unknown")})
            found.update(cause["reason"] for cause in row["unknown_because"])
    return +found
