# Capture by XDP

**Problem.** A hub's tap sees up to 10 M frames a second. AF_PACKET cost the kernel 340 to 560 ns a frame, and four cores fought for its ring's lock.
A study of five designs chose an XDP program that copies heads into mapped rings. This is what building it decided.

All figures are from a 32-core EPYC guest that mostly had two to five times as much other work as cores. CPU times there vary by half, so compare only within a table. No real NIC was used.

## The rings

These were argued, and only the chosen side was built.

| Question | Chosen | Against the other way |
|---|---|---|
| A ring for each queue, or each core? | Core | A core has one writer whatever the driver says of its queues, and `ethtool -L` changes nothing. |
| Fixed rings, or a pool? | Blocks of 32 KiB from a pool | One flow is one queue, so each fixed ring would need all 340 MiB. The pool costs three atomic operations in 121 frames. |
| Where are cores merged? | As their records are read, by a heap | `merge_rings` looks at every ring for each run of frames, and copies each frame's description. It still merges interfaces. |
| Who wakes the reader? | Nobody. It looks every 10 ms. | A wake-up costs the writer an interrupt. |

The first layout packed 256-byte heads behind 16-byte headers. The reader waited on memory, since each record lay across three cache lines and each block began cold.
With a 12-byte header and 244-byte heads, records are aligned, IPv4's hashed bytes lie in two lines, and the reader fetches across the end of a block. In ns a frame, over three alternating runs:

| Layout | Taking frames | All of reading and sealing |
|---|---|---|
| Packed, fetching 8 records ahead | 36, 38, 41 | 119, 106, 117 |
| Aligned, 12 ahead | 21, 22, 19 | 73, 89, 62 |
| Aligned, 32 ahead, with the step to the next record inlined | 15, 18, 14 | 77, 71, 64 |

It now fetches 28 ahead, which also suits whole frames.

## The program

The kernel's own timing of a program includes reading the clock. I first took 150 to 230 ns for the program's cost, but one that does nothing reads 58 to 80 ns.
These are raw readings, in ns:

| Step | 64 bytes | 1,500 bytes |
|---|---|---|
| Nothing | 74 to 80 | 77 to 79 |
| Only a stamp | 118 to 129 | 120 to 129 |
| Copying by the kernel's helper | 211 to 227 | 202 to 227 |
| Copying by words | 193 to 198 | 166 to 171 |
| The same, on a quieter machine, where nothing read 58 to 67 | 132 to 166 | 124 to 135 |
| And writing a byte in each line that a short frame leaves empty | 121 to 125 | 116 to 125 |

A short frame cost more than a long one until its slot was written throughout. I take that for the processor's prefetcher losing the stream, but read no counter.
The helper's version stays as a second entry point, for a kernel whose verifier refuses the other without `CAP_PERFMON`. Only Linux 7.3 was tried, and it takes both.

## Choosing safely

Dropping a host's frames is far worse than capturing slowly, so any sign of use rules XDP out. That includes a link-local address, although a fresh port has one.
Another capture only makes the program pass frames on. Taking it off instead would let one `tcpdump` slow a 100 Gb/s probe until its next start.

**A head gives no check** for UDP without a checksum. Taking every probe's check from the head would make the two ways agree, but test sets number their packets at the end, and those would all become twins.
Keeping all such datagrams whole would cost most on antenna streams, which have no need of it. So the reader asks for whole frames only when heads repeat, or are too short for a tunnel.
The price is that a watched flow without checksums has check 0 by XDP, and a computed one by AF_PACKET. The matcher does not take that for a difference.

## Sealing

| Step | Before | After |
|---|---|---|
| Big batches are sliced on a thread: the reader's longest pause in 3 s, in ms | 62, 204, 63 | 28, 12, 183. It was 4 to 6 in four of six short runs on a quieter machine. |
| The table of repeats is fetched ahead, in ns a frame | 7.5, 6.6, 6.5 | 3.2, 2.9, 3.1 |
| Jumbo frames take the shortcut, and like ones share a note, in ns a frame for everything | 232, 254, 255 | 111, 111, 120 |

The last row's second figures also have the product's allocator, which the first lacked.
Pauses of 50 to 400 ms still came in some runs. In the one that was profiled, half of all CPU time was the kernel clearing fresh pages.

## Against the goals

Two runs of `bench/probe/fast`, the first before the short frames' step, both on the busy machine:

| Measure | Goal | First | Second |
|---|---|---|---|
| Kernel ns at 64, 1,500 and 9,000 bytes, less the timing's own | Under 100 | 136, 98, 104 | 117, 112, 113 |
| Four senders on veth, in M frames/s | 3, with no drop | 1.70, none dropped | 1.53, none dropped |
| The same senders with no capture | | 2.15 | 1.74 |
| The same with AF_PACKET | | 1.05, 91,779 dropped | 0.91, 427,373 dropped |
| CPU ns a frame, and the better peer's | Under half | 551, tcpdump 1,557 | 205, softflowd 1,114 |
| Rings in memory, 10 M/s for 30 s | Under 60 ns, no drop | 53 ns, 0.3% dropped | 51 ns, 2.9% dropped |
| The same at 25 M/s | An aim | 23.1 M/s read | 18.5 M/s read |
| A stall of 100 ms, and of 400 ms | No drop, and exact counts | Both met | Not run |

In one quieter minute the program took about 60 ns at 64 and 1,500 bytes, with root's rights, and one run of the rings took 300 M frames in 30 s at 48 ns with no drop.
The senders limit the veth rate. The kernel's share beside the peers is a difference of two large and noisy figures.

The reader takes 41 to 43 ns a frame, of which the sampler's first pass is 17 and the rings 10. So 25 M/s needs that pass on several threads, which was not built.

`analyze` was timed again too, on eight captures of the reference load, in CPU seconds. For 1.9 GB it took 1.97, 1.39 and 1.61, and softflowd 4.87, 5.12 and 5.09. For 32 MB both took about 0.1.
