# Counting copies by what left

**Problem.** Of 30,000 mixes, 0.4.0 had a wrong count or delay in about 90 that send packets over two carriers or make late copies.
In 1,312 it left copies in `sent` as unknown packets, the largest class of short paths. We printed each wrong packet's sightings
beside its true journey, and sorted them by cause.

| Cause | What went wrong |
|---|---|
| A copy held up for seconds | `ingress` looked back for its first copy only if the window showed copying. After traffic stops, it never does. |
| Close twins that each lose a copy | One twin's sighting on Red was merged with the other's on Blue. |
| A leaky tap | It leaves no strangers, since the other carrier's tap saw the same bytes. Nothing caught it. |
| A blind hand-off | Its copy reached the edge first, and was timed for the other's. |
| Torn datagrams | A copy that entered torn was held to the pieces of one that entered whole. |
| Copies in `sent` | The pairing called a repeat a copy only if no wildcard could have sent it. Any blind spell in the window made one, even the start of the capture. |

## One question first

The pairing asks which arrival is whose. For a repeat, a simpler question nearly always settles it: did one packet leave? If so,
every later sighting is a copy, and no delay matters. `Origins` asks that before the pairing, and replaced the rule for overdue
copies and one doubt about mirror images.

What counts as proof took three tries.

| Rule | Result |
|---|---|
| One earlier stage saw one packet, and was not blind meanwhile | 5 new wrong mixes in 686. Four had a clock with no source: I had narrowed "meanwhile" by the axis error, where it must be widened. |
| The same, and that stage was not caught leaking | 5 wrong in a search among twin-heavy mixes. A mirror that dies on a thin path, or leaks beside rewriting, is not caught. |
| Two stages agree, or one with no blind spell and no stranger at all | Kept. |

Both source stages may drop frames at once. A copy then still counts as one if each sighting has its own carrier's usual delay, since
a twin would have to pass unseen at just that instant. That took one such mix from 1,104 of 1,580 copies in `sent` to none.

## Considered

| Option | Why not |
|---|---|
| Always read 12 s back in `ingress` | It would hold several times as many joined slots for every lane. A second with under 256 records asks the source's hand-offs instead, and reads back only for a packet that they have not seen. |
| Call a rewritten packet's two arrivals one, by the steady lag between carriers | Not built. By estimate, 3 packets in 100,000 would be twins that each lost a copy, where a fifth have twins and carriers lose a fifth. They stay unknown. |
| Give up on all twins that take two carriers | Not built. Most are far enough apart, or have every copy, and then their order tells. |
| Treat the other carrier's arrival as a stranger | Not built. The ledger would set it against missing packets, and blame every probe of its flow. It is separate evidence that names one tap. |

## What each step gained

A third of the 1,312 short mixes were rerun after each landing. Other changes to the matcher landed in between, so the steps are not
measured alone.

| After | Mixes with copies in `sent`, of 437 |
|---|---|
| Asking what left, and mirrored flows at a first stage | 248 |
| A capture's ends hide no twin; 6 s of votes on whether taps overlap; answers and the next stage as evidence of three frames | 106 |
| Carriers' delays; and the checker no longer owing the copies below | 40 |
| Tunnels, and a stricter rule for sprayed runs | 38 |

Most of the third step is the checker's. It now owes no copy that the WAN made of bytes that no source tap saw, and none of a tap's
rarer copies on a lane with under 2.5 samples a second. A test builds a second truth with the same captures for each. Before that
change, about 31 of the 106 were of the first kind and up to 40 of the second.

Fresh mixes with two carriers were run in rounds, and each round's wrong rows were mended before the next. These are the mixes whose
cause lay in copies:

| Mixes | Wrong |
|---|---|
| 1,500 | 2 |
| 2,000 | 3 |
| 900 | 2 |
| 700, all with a troubled tap or a stream | 0 |
| 2,200 | 1 |
| 2,200 | 3 |
| 2,000, all with a second fault in a tap | 6, and 21 with an untrue reason from the round before's fix |

Nearly all had a second fault in a tap or a clock. The rate is not falling fast, so more such pairs of faults probably remain.

## Surprises

- Two torn datagrams were called delivered for reasons that had nothing to do with copies. One was near the end of its wait, where
  fragments were not looked at. The other's 32-bit name was another datagram's: some 400 torn datagrams in a window make that likely
  in a few of 10,000 runs. Listings are now checked for their shape too.
- Half of all hosts send one IP identification. Another datagram between a torn copy and a whole one made the probe forget that the
  two shared a record.
- I thought that copies which arrive at once could not show a leak, since taps that see each other's frames look the same. They can,
  as the exceptions in a flow that usually passes both.

## Mistakes

- I deleted a second doubt about mirror images because no unit test needed it and 900 mixes passed. Hand-offs with no clock source did:
  one packet was delivered twice in three mixes of a search among free clocks. It is back, with a test.
- Suspecting a far hand-off when the edge sees a packet twice was first counted over all edges together. One edge that doubled its frames
  then put its hand-offs under suspicion, in 21 of 2,000 mixes.
- Any arrival that the source's hand-offs had not seen made a thin lane read 14 s back. A hand-off that drops frames under overload made that
  every second, and three seeds of the overload simulation missed their 10 s. The source's edge must now lack the packet too.
- A twin can leave during a clock's step, so any break in the capture in the 4 s before a window came to void a stage's word. A break
  was told from the capture's start by the window's own edge, though, so the start voided it too. Of 30,000 fresh mixes, 545 left
  copies in `sent`, where 0.4% had before. Judged by the edge of those 4 s, 128 of the 545 still do. Undoing the rule left the same
  32 of a sample of 109 short, but the step's twins need it.
- A packet that left by two carriers was compared with the delays from its first probe alone. If that carrier's copy was held up, the
  other's seemed odd too, and the packet stayed unknown. It is now compared with the delays from every probe that saw it. Of 600 mixes
  with two carriers or overlapping taps, 21 are short instead of 22, and none is wrong.

One known mix stays wrong. A busy lane stopped using two carriers, and a copy arrived 4 s late. Catching it would make every busy lane with
a stray keep 14 s joined.

## Torn datagrams that passed for whole

A sweep of 30,000 fresh mixes found three, with two causes.

- Twins left 12 and 18 ms apart by different hand-offs, and one was torn (mixes 3200397 and 3209156). The pairing counted two packets.
  The fragment rule took any sighting within 20 ms at another probe for a copy, so the whole one made up for the torn one.
  It now follows the pairing's count. My first version then called the torn one lost even where the other might be its copy.
  A unit test showed that, and both are now unknown.
- The near tap's clock stepped just after a first fragment (3210502). The datagram seemed to enter torn, so its torn arrival was all that
  it owed. It is now unknown if the near stage was blind within 20 ms.

## Cost

It is not smaller: these files grew by about 600 lines. Under callgrind, on the reference load with 12 sites, `Origins` takes under
0.5% of the matcher's instructions. A first version found strangers by scanning every irregular group, which took about 2%.
