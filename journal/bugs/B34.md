# B34: one of a hub's hand-offs is blind for long, beside a second hub

State: partly fixed.

A model found it with the emulator. The mix with two hubs in a row is mended.

**Left.** In `hub-repeats-at-the-way-out-of-one-of-two-hubs` (tests/known/mixes), what the hub sends on is among the `repeats` of its `ingress`, and two steps lack a packet. No loss is false, and the true count lies from `sent` to `sent + repeats`, except in those two steps. The other hub may have changed the carrier, so that does not tell the sides apart.

**Rejected, by argument.** The blind tap remembers a higher hop limit. But a way in that fails, and a longer one that takes over, leave the same memory.
