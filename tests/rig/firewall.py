"""Site b has a firewall between its edge and hand-off. It shifts TCP's numbers and gives each packet a random IP ID."""
import collections

from rig.analyzed_taps import SEED, Taps, routed, tcp, udp

PROBES = "a-e", "a-h", "b-h", "b-e"


class Firewall(Taps):
    def __init__(self, seconds, new_ids=(6, 17), public=None, seed=SEED):
        """`new_ids` are the protocols whose IP IDs change. With `public` it is also a NAT to that address."""
        super().__init__(seconds, seed)
        self.new_ids, self.dropped, self.sent = new_ids, collections.Counter(), collections.Counter()
        self.public, self.taps_passed = public, lambda site, time: 4

    def flow(self, site, proto, number, times, port=443, servers=200):
        """One direction of a conversation between a server in a and a client in b."""
        server = f"10.1.1.{1 + port % servers}", port
        inside = f"10.2.1.{1 + number % 200}", 30000 + number
        outside = (self.public, 50000 + number) if self.public else inside
        ends = [(server, outside), (server, inside)] if site == "a" else [(inside, server), (outside, server)]
        way, first_id = PROBES if site == "a" else PROBES[::-1], self.random.randrange(1, 30000)
        for n, time in enumerate(times):
            data, new_id = self.random.randbytes(120), self.random.randrange(1, 65536)
            idents = first_id + n, new_id if proto in self.new_ids else first_id + n
            forms = [
                tcp(src, dst, sport, dport, 120 * n + shift, 1 + shift, data, ident, stamps=(int(time * 1000), 1))
                if proto == 6
                else udp(src, dst, sport, dport, data, ident)
                for ((src, sport), (dst, dport)), shift, ident in zip(ends, (0, 777777 + number), idents)
            ]
            passed = self.taps_passed(site, time)
            self.sent[site, proto] += 1
            self.dropped[site, proto] += passed < 4
            for step, probe in enumerate(way[:passed]):
                time += self.delay() if step == 2 else 0.0002
                self.see(probe, time, routed(forms[step >= (3 if site == "a" else 1)], step))
