# B41: A count is off by one among twins and copies

State: fixed.

The project's own mixes found it. It was put down to failovers, but none of the four known mixes needs its tunnel. These traces go by their wrong rows and faults.

| Mix | What is wrong |
|---|---|
| 214002758 | Twins are each copied onto two carriers, and each passes a different hand-off. They count as one packet and a duplicate. |
| 221002361 | A doubling tap drops frames by its own word. One frame each of two close twins counts as a packet and its copy. |
| 214003039 | The source's taps leak, beside runs of three. `ingress` has one packet too few, with its repeats. |
| 214000720 | Twins take two carriers that are 150 ms apart, from a site with a free clock. One copy is an unknown packet. |

**Fix.** Each was a guess, and is now a repeat: see [copies or resends](../../copies-or-resends.md). 214003039 was no run in `ingress`, but a twin that came 3.9 s late, after two leaky taps had each missed it.

**Test.** Those mixes, in `tests/system/mended_mixes`.
