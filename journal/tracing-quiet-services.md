# Tracing quiet services

## The problem

Selection hashes a datagram's IP ID, and the timestamps of a SYN that has none. Behind a device that changes those, the two taps draw apart ([B135](bugs/fixed/B135.md), [B136](bugs/fixed/B136.md)).
A quiet path has witnesses, and a busy service has strangers. A quiet service on a busy path had neither, so its samples read as lost. No rule in the collector can mend that: its records are just those of real loss.

## Options

| Option | Why not |
|---|---|
| Select without the ID | [Measured before](selecting-by-the-id.md): 55 of 60 ranges missed the truth |
| Wait for a server's strangers | Kept, as the second sign. At 2 datagrams a second and 1 in 16, the first missing sample often comes before any. It also [hid loss](bugs/fixed/mason-11.md). |
| Call every loss of a quiet service unknown | Hides a dead flow, and each lost query to a rare server |
| Trace at the far tap alone | A lost query's repeat has the same data and another ID, so it would excuse the loss |
| Trace the first few packets of every service | The two ends list different ones, so a repeat or a heartbeat's next packet again looks new |

All but the first two were rejected by argument.

## The choice

Both ends trace every such packet of a service until it has over 8 in 0.27 s. It then rests for 2 to 4 s, and a trace says so. A trace's core is of the path and of what the device spares, and its next 14 bits are of what it changes.
A missing packet is unknown if the far tap has a trace with its core when it was due, the near tap has none of those, and the near tap's lists are whole. Every doubt falls back to the old verdict, so a list that is cut short hides no loss.

They are `extra` traces, so no format or digest changed. Earlier collectors find no match in them, and an earlier probe lists none.

## What it cost

- A batch of 32 samples or more, at a fixed rate, has 1 to 48 more traces of about 7 bytes. They take only room that the other traces leave.
- One look-up for each IPv4 frame. `packets_bench` on a busy machine gave 9.29 and 10.25 million packets a CPU second, against 10.30 and 10.25 before.
- In 120 model-made paths with up to 45 heartbeats, repeated queries and SYNs, it hid none of the 17,207 losses that were found before. False losses behind a device fell from 66 to 38. Most of the rest had many services, or a second hand-off with too few samples to list any.
- 220 fresh mixes at 1 in 16 gave the same table as before.

The limit of 48 keeps the reference load near its 10 bytes a record. It is also what leaves both bugs open at a probe with many quiet services.
