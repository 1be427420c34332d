# auditor-11: 10% loss for 10 minutes after a failover was no incident

State: fixed.

A model tester found it, on real processes. A standby carrier was clean for two hours at 2 packets a second, and then lost a tenth of 200 a second. Its line was `breached`, and no collector listed an incident.

**Cause.** The background was the lower quartile of cells of equal samples. A surge with three quarters of the three hours' samples was its own background.

**Fix.** The background is also held to what the calmest run of whole quarters of the minutes can have lost. That is an upper bound, since a thin path's quarter is often clean by chance.

**Not chosen.** Weighing the cells by their time: one cell of a thousand samples would then decide, and it holds some of the surge.

**Left.** A path with no samples, or a few dozen, in the hours around the surge has nothing to be compared with. Its loss reads as steady, which the report and the alerts show.

**A try at that, undone.** A quarter with under 100 samples got no allowance for being clean by chance. That listed the surge, but also steady loss on thin paths that turn busy: 55 of the 180 cases of `LossBursts.NorIsSteadyLossABurstWhenAThinPathTurnsBusy`.
A steady 10% leaves 30 samples clean once in 24 times, so they are little evidence.

**Tests.** `LossBursts.ASurgeIsNotItsOwnBackground`, and for the other side `LossBursts.NorIsSteadyLossABurstWhenAThinPathTurnsBusy`.
What is left: `test_auditor_11_loss_in_a_surge_on_an_idle_path_is_an_incident`.

**How it ended.** A few clean samples now excuse at most 1.5% of usual loss, so the surge is listed: `LossBursts.NorIsOneOnAnIdlePath`. Heavy loss that was steady is then often listed too, at the rates in docs/incidents.md. With no other sample it reads as steady: `LossBursts.LossIsTakenForSteadyOnAPathThatHadNoOtherTraffic`.
