# Several interfaces as one tap

**Problem.** An optical tap has a fibre for each direction, and a probe read one interface. A bond of the two shows a lost link,
but not a fibre that keeps its link and brings nothing: the other direction's frames hide the silence, and the missed packets read as lost.

**Frames are merged, not records.** The sampler numbers each direction's packets and follows mirrors' sequence numbers, so it needs
one stream. `merge_rings` takes any number of `TapRing`s, several to an interface if need be, which is what XDP's ring for each queue will need.
A lone ring goes through it too, and its frames are handed on as they are.

These choices were argued, and only the chosen side was built. Nothing here was timed.

| Question | Chosen | Against the other way |
|---|---|---|
| Where do frames wait? | In their own ring, which is not read again until they are gone | Copying costs every frame, and needs a limit of its own. |
| How long does an empty ring hold the others back? | 1 ms | The 25 ms of `read_through` would make the order certain, but take 31 MB of a 64 MiB ring at 10 Gb/s. One ring is slightly out of order anyway. Sealing still waits the 25 ms. |
| Where is each interface's silence judged? | In the sealer, with a `SilenceWatch` for each | The capture cannot tell LLDP from traffic without parsing it a second time. |
| Is an interface that never had a frame idle, or dark? | Dark | The two look the same, and only this reading cannot invent loss. `doctor` and the log name it. |

**What failed.** After the clock steps back, held frames would wait for a stamp that is far off, so they are let go after 50 ms.
The property test found that this disordered frames after the *reader* had stalled: a ring's word that it had nothing ready was as old as the frames.
Now only a ring that has just been looked at can be passed over.

**Checked** over veth: with both fibres lit, loss equals nftables' counter. With one dark, or down for 50 ms, nothing is lost and the reason is right.
No real NIC was used, so two NICs' own clocks are untested.

**A fibre that flaps** gave false loss on a second reading. Over veth, at about 300 frames a second, it was dark for 0.05, 0.2, 0.5, 1 and 1.5 s, some seconds apart. In one run 777 packets read as lost,
where one interface with both directions gave none. Each pause let the next be eight times as long, which is meant for TCP's timeouts, and is safe only if the way back would show a blind tap.
An interface now gets that only while the others are silent too. The same run then gave 75, all in the two silences under 300 ms. Allowing no habit at all was not built: it would blind any tap with one bursty direction.

**A fibre that blinks** for under 300 ms read as loss, because the rule for blinks asked that both directions lack frames. An interface now needs only its own 25.
Over veth, at about 300 frames a second, each fault lasted 0.21 to 0.23 s and was made twice:

| Fault | Before | After |
|---|---|---|
| The inbound fibre is dark | 47 and 51 lost, all falsely | 40 and 53 unknown |
| The path drops every frame for that fibre | 40 and 44 lost, truly | 41 and 43 unknown |

The two give the same frames, so the second row is the price of the first. Outages of over 300 ms already paid it.
