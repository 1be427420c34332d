# auto-untrue-reason-behind-a-nat: `ingress` is `inconclusive` with no cause

State: traced. Mix 450107 has an untrue reason, and some losses stay hidden.

Found by mix 450107 of `scenarios/nat_mix.py`: `auto`, thin links, a NAT in the source's site and an outage in the far one. Four lost packets are unknown, though nothing rewrites within `ingress`. No count is wrong.

**Cause.** Answers that a hand-off sampled at 1 in 32, and the edge at 1 in 128, [seem to go round the edge](../untrue-reasons-in-outages.md).

**Test.** `tests/known/mixes/auto-untrue-reason-behind-a-nat-450107.toml`.

**Mix 760073.** Two packets arrived just as a window began, and had left before it, when their flows were thinned further. Behind a NAT the ledger asked only the window's own slots for those rates. So they were strangers, and proved a leak.
It now asks the slots before too: `mended_mixes/auto-thins-*`. About 1% of that mix's losses are still unknown.
