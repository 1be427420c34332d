# K18: False loss from a leaky tap on thin traffic

State: open.

The project's own mixes found it ([caught-taps](caught-taps.md)). Of 900 mixes with a leak and under 500 packets a second, 6 had false loss. Five of those have 40 packets a second in 5,000 flows.

**Mended in part.** There nearly every packet is a flow and host of its own, so no miss is in a flow that the tap sees. Two such strangers from subnets that pass it now raise suspicion, if they are a quarter of
what goes missing the other way (`mended_mixes/a-leak-among-lone-flows.toml`). That leaves 3 of the 6.

**Cost.** Strays look the same. Of 700 thin mixes with 5,000 flows, 57 fall short of their goals where 56 did, and one more lost its false loss.

**Open.** A leak that leaves one stranger on its lane, or none, as in [K17](K17.md), whose fixes changed none of this test's rows. Suspecting a tap on one stranger would hide more of the loss beside strays ([lanes-14](lanes-14.md)).

A tap that loses whole trains of packets on a thin lane is the same case: one train's strangers speak for a second around them, and the next lost train may come later.

**Test.** `mixes/k18-*`.
