# core-5: A probe that sheds sampling needs 97 s for the backlog of a 30 s outage

State: open.

Found by a model tester, who read the cause in the code of 0.5.0. No fix has been tried.

- **Severity:** other broken promise. **Promises:** P31 (60 s), with P84. The first lead of probes/FINDS.md.
- **Trigger:** `link_mbps = 30` and more traffic than fits at 1 in 1, so the probe sheds. Its uplink drops for 30 s.
- **Got:** final 97 s after its return. In a random schedule, rows of a site with 15 Mb/s a probe were still open after 105 s. Meanwhile the probe sent only 165 to 190 of its 300 kb/s.
- **Cause:** live batches are shed to fit the whole rate, with no regard to a backlog, which gets what they leave.
