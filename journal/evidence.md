# What a probe says beyond its samples

Release 0.3.0 gave wrong rows where the matcher had to guess what a probe could have told it. Each case below was an emulator
case or a capture that failed first. The [matcher's half](loss-or-rewriting.md) is described apart.

## What it costs

| | 0.3.0 | Now | Command |
|---|---|---|---|
| Bytes a record, with TLS, TCP, IP and Ethernet | 9.44 | 9.61 | `records_bench reference 30` |
| The same in a connection's first 10 s | 9.74 | 9.91 | `records_bench reference 10` |
| The same at 250 sites, in the first 3 s | 10.59 | 10.75 | `records_bench growth 3` |
| Instructions a frame, from capture block to batch | 294 | 312 | `packets_bench` under `callgrind --toggle-collect='*Sealer::consume*'` |

By their sizes, about 0.09 byte is counts and 0.06 is the doubled hop samples. Neither was measured by itself.

The aim was a sampler no slower, and by instructions it is missed by 6%. That includes the checks for [unreadable frames](unreadable-frames.md).
Times on a busy machine could not tell the two apart: the best of 10 rounds were 27.3 and 27.0 M packets a CPU second, and the
worst 19.0 and 17.8.

## Counts

The sampler does not know where a batch will end: the sealer decides that up to 30 s later. It already did one load and
compare a frame, to note that a path was in use. That became one load and add, with packets and bytes in one word. The sums are
taken every 50 ms of the axis, so they are exact unless a batch is being steered. A quiet direction's frames are noted one by one.

| Option | Why not |
|---|---|
| A sum for each capture block | A block is a few hundred frames, over 78 directions, so nearly every frame would cost an entry |
| Counting at sealing | The frames are gone by then |

## Witnesses

| Option | Outcome |
|---|---|
| More records, marked like a watch's | Not built. Every rule for twins, rows and clocks would have to pass over them, and each new flow costs a key. |
| **The 8 smallest selection hashes that were not kept, with tags for flow and server** | 8 bytes each, and no rule sees them unless it asks. Two ends pick the same ones, whatever their budgets. |

I first gave them to directions with under 2 samples' worth of packets a slot, thinking that samples speak for any busier one.
They do not where only some hosts are rewritten. At 8 samples' worth, 1,000 mixes with false loss fell from 17 to 5, and those with any
wrong row from 90 to 69, for 0.03 byte a record. A small fix for fragments went into the same run.
A small batch now lists [all of them](alibis.md#evidence-from-the-probe).

## Which frames show that a mirror works

0.3.0 counted every frame, and let a silent tap with a partner vouch again after 30 s. A lost mirror then read as 100% loss, with
the status `ok`. No length of silence tells a standby from a lost mirror, so now only a frame ends one.

The price is that a standby with no frames at all makes its site's inbound loss unknown, and says so.

My first rule let no broadcast count. That failed 30 of 69 tests on captures whose only background is ARP, as a quiet LAN's may
be. A file does not say which ARP is its own host's, but one host sends under one a second. So ARP counts when it comes faster. Spanning tree
on a trunk comes faster too, and is known by its address.

## Hop limits

| Option | Why not |
|---|---|
| Never sample a packet with a low TTL | Streams with a low TTL that do arrive would go unmeasured, and a packet would cross the threshold between two taps |
| Match the ICMP answer | Routers limit those, and MPLS cores send none |
| Every record carries its TTL | A byte a record |
| **Only TTLs up to 30, and one byte a slice for the most hops seen** | Chosen. It costs nothing where no TTL is low. |

## Fragments

| Option | Why not |
|---|---|
| Hash fragments as packets | A router may cut or recut them, and a datagram must count once |
| Hold the batch until the datagram is whole | A late fragment would delay every row, or read as lost |
| One bit for "incomplete" | It cannot say which segment dropped the fragment. And routers that balance by port send later fragments by another hand-off, which would all be false loss. |
| **List the pieces of what is incomplete, and let the matcher unite them** | Chosen. A whole datagram costs nothing. |

I assumed that the identification names a datagram, as RFC 6864 demands of any that may be fragmented. But hosts that forbid
fragmenting may send 0, and a router may cut their packets anyway. That hid 6% of the loss in `torn-fragments`. A new first fragment now
begins a new datagram. The next 29 failing mixes were retransmissions, whose pieces made up for each other. Only copies may do that.

## A clock that ran ahead

The axis never ran backwards, so 6 s of a clock that was a day fast blinded a probe for a day.

| Option | Why not |
|---|---|
| Do not believe a leap | A clock that was a day slow is corrected by the same leap, and one that is wrong at the start makes none |
| Seal nothing past the collectors' time | They may be the wrong ones, or out of reach |
| **Take the reports back once both clocks say that they lie in the future** | Chosen. It covers any cause, and a restart, and such reports were never sent. |

They were sent if the collectors' clocks leapt too. So the batches that follow have a new incarnation, and a live capture gives a gap for a
leap of over 50 s, which a batch may replace. Every clock may also be wrong *now*, so that case must last 10 s.

My first guard against files that a power cut brings back removed any spool file that began after the next one. An empty file from a
failed write would have made it remove good ones. It now trusts only the ledger.
