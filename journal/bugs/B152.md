# B152: sites that return to small disks are not live again until they have caught up

State: open. [An attempt](../filling-disks.md#returning-sites-go-live-where-the-reserve-can-carry-them) made every other site late, and was not kept.

Found by the project's own runs.

**Now.** Two sites of eight were cut off for 30 s, with 400 MiB for each collector. These are one run each, on a busy machine.

| Share of each site's traffic | Disk, MiB | Live again in | Readers' record |
|---|---|---|---|
| A half | 400 | 27.9 s | 2,074 late and 1,359 never final. The comparison with the truth did not finish. |
| A quarter | 450 | 4.2 s | No violation, and right answers |

**Cause.** The disk's reserve cannot hold the returning sites' live reports beside their backlog, so the oldest go first.

**Test.** `test_b152_*` in `tests/known/test_lateness.py`, with `REHEARSE=1`.
