# K18: False loss from a leaky tap on thin traffic

State: fixed.

The project's own mixes found it ([caught-taps](../../caught-taps.md)). Of 900 mixes with a leak and under 500 packets a second, 6 had false loss. Five of those have 40 packets a second in 5,000 flows.

**Mended in part.** There nearly every packet is a flow and host of its own, so no miss is in a flow that the tap sees. Two such strangers from subnets that pass it now raise suspicion, if they are a quarter of
what goes missing the other way (`mended_mixes/a-leak-among-lone-flows.toml`). That leaves 3 of the 6.

**Cost.** Strays look the same. Of 700 thin mixes with 5,000 flows, 57 fall short of their goals where 56 did, and one more lost its false loss.

**Mended further, and undone** ([judge-4](judge-4.md)). Two to six strangers were let go if flows had a few packets each, and the tap saw none of theirs again. They were also let go if chance left them just under a quarter of the loss.
So few then counted wherever a leak would miss only last packets once in 100 times, and their rate was taken at its upper limit. That mended 4 of 28 mixes in which a leak gave false loss.

**Cost.** In 1,200 other mixes, 900 of them thin, it hid 9 of the 536,000 losses that were owed. Only the 18 that a wider form of the rule had changed were run with the final one.
Of 700 thin mixes with a leak, 17 had a wrong row in place of 18, and 28 fell short in place of 26. So the gain was small.

**Failed attempts,** on the same 28 mixes.

| Attempt | Outcome |
|---|---|
| The same rule for any number of strangers | It mended 1 more. But a NAT's strangers then counted, and 2 more of 300 mixes fell short. |
| The same rule on the hop within the far site | It mended none |
| One stranger is enough | It mended 4 more, and hid little more in 900 thin mixes. But those have few lone strays, and each would hide up to 12 losses ([lanes-14](../lanes-14.md)). Not kept. |

**Open.** A leak that leaves a few strangers in short flows that end, or one on its lane, or none, as in [K17](K17.md).

A tap that loses whole trains of packets on a thin lane is the same case: one train's strangers speak for a second around them, and the next lost train may come later.

**Test.** `mixes/k18-*`.

**End.** With [notices](../../notices.md), one stranger in a flow that the tap sees is enough, on any of its lanes. The three mixes are in `mended_mixes`. Of 617 fresh thin mixes with a leak, 3 still have false loss, all beside twins.
