# auto-untrue-reason-behind-a-nat: `ingress` is `inconclusive` with no cause

State: open.

Found by mix 450107 of `scenarios/nat_mix.py`: `auto`, thin links, a NAT in the source's site and an outage in the far one. Four lost packets are unknown, though nothing rewrites within `ingress`. No count is wrong.

**Cause.** Not traced. It may be that of [thinned-outage](thinned-outage.md).

**Test.** `tests/known/mixes/auto-untrue-reason-behind-a-nat-450107.toml`.
