# clients-16: on a 10 Mb/s link, the backlog of a 30 s cut takes over 3 minutes, where `plan` says 31 s

State: open.

Found by a model tester, who read the cause in the code of 0.5.0. No fix has been tried.

- **Severity:** other broken promise. **Promises:** P31 (final within 60 s), P157. It is the first lead of probes/FINDS.md.
- **Trigger:** `link_mbps = 10` (the default), one probe, 20,000 packets/s in 512 flows, and a cut of 30 s. The probe sheds from 1 in 16. With `--planned` it samples 1 in 64, for which `plan` predicts 31 s.
- **Got:** final 197 and 198 s after the return, and 185 s with `--planned`. While catching up the probe sends about 50 kb/s of its 100. After a cut of 6.5 minutes, the backlog fell by 1 s in every 6 s.
- **Cause (read, not confirmed):** a thin link's pacer yields only about half the share (`thin_budget`, src/probe/uplink/budget.cpp), and live batches may take 92% of that, with or without a backlog. `plan` was run with its default of 9.6 bytes a record; this traffic took about 16.
