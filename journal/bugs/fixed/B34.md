# B34: one of a hub's hand-offs is blind for long, beside a second hub

State: fixed.

A model found it with the emulator. The mix with two hubs in a row is mended.

**Left.** In `hub-repeats-at-the-way-out-of-one-of-two-hubs` (tests/known/mixes), what the hub sends on is among the `repeats` of its `ingress`, and two steps lack a packet. No loss is false, and the true count lies from `sent` to `sent + repeats`, except in those two steps. The other hub may have changed the carrier, so that does not tell the sides apart.

**Rejected, by argument.** The blind tap remembers a higher hop limit. But a way in that fails, and a longer one that takes over, leave the same memory.

**Closed.** The mix's `repeats` in `ingress` are true, and the checker now accepts them where no hand-off saw the packet come. The two steps that lacked a packet have it, by the search of ways. The mix is in `tests/system/mended_mixes/decided`.
