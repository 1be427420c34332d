# Ordinals

## The problem

A gateway edits one packet in 400, and the far tap samples none of them ([B22](bugs/B22.md)). Only counts show that they came, and a slot's totals blur at its edges by more than that.
The bug was to stay as a limit only if a fix could not fit the 1%.

## The choice

Each record carries its place in its tap's count of the direction. The near ordinal less the far one is the *lack*. It rises by one with each lost packet, sampled or not, and an edit leaves it alone.
The column is in order of time, as gaps. Two bits of each would be cheaper, but would hide a burst of four.

| `records_bench`, model-made traffic with every frame, bytes a record on the wire | d6d16959 | Now |
|---|---|---|
| 4 sites, 100,000 packets/s a tap | 13.04 | 13.84 |
| 12 sites, the same | 14.34 | 15.23 |
| 12 sites, 5,000 packets/s | 140.69 | 141.98 |

At the reference load a site sends 100,000 records a second. So that is 0.7 Mb/s more, of a budget of 20, by arithmetic. It fits, and was kept. Where the budget is tight, ordinals are left out before any record is.

## Overtaking

Overtaking makes the lack ragged, and a copy lowers it. Either could hide a real loss. The same test is therefore made at every matched sample in the window, and must say that it would hide under one loss in 200.

Each line is one model-made path of 5,000 packets/s at 1 in 16, with no loss and 0.5% edits, or with 0.3% loss and no edits. At 300 µs of jitter a packet can pass one other, and at 2 ms about ten.

| Samples | Jitter | d6d16959 | Nearest neighbours only | The least steady span of up to 64 | Twice that span (kept) |
|---|---|---|---|---|---|
| Falsely lost, of 94 edited | None | 94 | 0 | 0 | 0 |
| Of 118 | 300 µs | 118 | 118 | 2 | 2 |
| Of 118 | 600 µs | 118 | 118 | 2 | 60 |
| Of 108 | 2 ms | 108 | 108 | 108 | 108 |
| Hidden, of 112 lost | 600 µs | 0 | 0 | 2 | 0 |
| Of 558 | 600 µs | | | 2 | 0 |
| Collector instructions on `busy.toml`, with all other rules of that day | | | +4.1% | +8.7% | +4.5% |

The least span mends more. But it hid 1 of 46 losses in a test, and read the whole window for most missing packets. It was not committed: it differs from the kept form in one division, and in stopping early.
With 0.05% or 0.5% copies no form hid a loss.
The kept form still let one milestone on each side decide with no margin, and so hid [1 loss of 6,357](bugs/fixed/B59.md). It now does that only where no lack falls.

## Not tried

Ordinals for each flow would survive overtaking between flows, and several hand-offs. A run has only two records on average, and each run would need a whole first ordinal, so they would cost over twice as much. They would say nothing of a flow with one sample.

## What else it cost

Writing the column takes about 140 for each record. The matcher's test lab gives every sample the ordinal 0, which at first read as equal counts, so 0 now says nothing.
