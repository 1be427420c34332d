# Wrong counts on the steps of a path with hubs

## The problem

`scenarios/mix.py` puts no hub in a mix unless it is given `--routes`, so ordinary sweeps missed these. With `--routes 1 --nats 0.2`, 11 of the 250 mixes from 971000000 had a wrong row.
After six of those were mended, so had 15 of 500 fresh ones from 1071000000. None of the 500 had false loss.

Each cause was found by printing one flow's bursts with `wan`'s ruling and the steps that were booked. Nearly all had one form: `wan` had doubted a packet, and the steps then took its sightings at face value.

| Mix | Cause | Now |
|---|---|---|
| 971000211 | A leg that may have passed a blind hub got the copies that a later leg made | They are no duplicates of it |
| 971000051 | The source's tap missed two of a run of three, and the hub's three frames were one packet with copies | They are twins, if `wan` doubted the source or did not count the copies |
| 956000017 | The same beside a blind source, where the runs made the hub's tap seem to double its frames | So they are beside a blind source, and three frames are too many for such a tap |
| 971000176 | The same with no hub: a run 2 ms apart closed up in a queue. Only runs within 1 ms were known for runs. | So is a flow whose repeats come within 20 ms |
| 971000204 | A leaky hub's lone frame of one of two carriers' copies was taken for a coming | It is a repeat of both steps, as for any other packet |
| 971000162 | A doubling tap's two frames of a moved host's answer looked like a bridge | They are one passing |
| 971000023, 1071000445 | A moved host's answer had a NAT's address, or passed two taps that see each other's frames | It is a repeat, unless its flow goes on leaving the source |
| 1071000144 | A datagram that arrived torn was delivered on its leg, if the source's taps saw each other's frames | That leg has `wan`'s ruling |
| 1071000220 | A packet that the source missed and the hub dropped was taken to have begun at the hub | It is a repeat of the transit |
| 1071000240 | A packet that took over the loss wait to reach a host at the hub was delivered | It is unknown |
| 1071000245, 1071000369 | The hub saw a twin that a leaky source missed. Only a blind source raised that doubt. | So do `wan`'s doubt of the source, and a sighting that comes before the packet left |
| 1071000003 | One frame in and one out of a sound hub were unknown, since the source may have sent twins | The transit delivered one |

## The checker

It refused three true reasons for naming a hub's blind tap: at an edge (977000656), at a destination that is a hub (971000009), and for a ping that a router took (1071000298). It accepts those now.
It also takes a moved host's answer for a spare frame at that hub.

## Results

| Sweep | Wrong mixes before | After | Owed loss found, before | After |
|---|---|---|---|---|
| 250 from 971000000 | 11 | 2 | 99.829% | 99.829% |
| 500 from 1071000000 | 15 | 4 | 99.818% | 99.823% |

The fixes were made on these seeds. Other changes of that hour mended three mixes of each sweep. The six that are left have an untrue reason or a degraded clock, and no wrong count.

## Wrong guesses

- For 971000051 and 176, I first changed how `wan` pairs twins. One packet never reached that code, since it was plain, and the other was wrong only on its legs.
- For 971000023, I thought of changing the emulator, which gives an answer from the hub the address of the far site's NAT. But a hub may well use such an address.

## Left

A hub that turns packets round on one hand-off lists a datagram's fragments once. So a tear after it is `inconclusive`, though the capture shows where it was (mixes 971000018 and 1091000003). That needs a count for each hop limit from the probe.

In mix 1091000050 a packet that the hub drops was `identical_packets` there, since a doubling source with drops may have sent two. It is [now lost](untrue-reasons-on-steps.md). In 1091000065 such a tap's copy is timed for its packet, 1.3 µs outside the bound. That one is [mended](four-late-failures.md).
