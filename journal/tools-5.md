# tools-5: `plan` passes a thin link on which the probe sheds at half the planned load

State: open.

Found by a model tester, who read the cause in the code of 0.5.0. No fix has been tried.

- **Severity:** other broken promise. **Promise:** P157 ("exits 1 with a remedy if reports would be shed").
- **Trigger:** 40 sites, a link of 20 Mb/s, one probe, 390 steady UDP flows to and from the 39 others. `plan` exits 0 up to 24,650 packets/s; the probe gets 12,325.
- **Got:** it sheds in every second, by up to 5 halvings, and sends 513 of 770 records a second.
- **Cause:** `plan_link` (`src/probe/plan.cpp:16`) counts one header for each batch and nothing for each lane, so its answer is the same for 2 sites as for 40. With 39 lanes 77 records/s already cost 7 KB/s.
