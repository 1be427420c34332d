# auditor-1: A 2 s blip hid a tunnel's 10-minute outage from the incidents and the console

State: fixed.

A model tester found it.

**Cause.** An episode of `end_to_end` was left out if any incident at one of its sites overlapped it by a second. The console's headlines did the same.

**Fix.** Such incidents, or the path's own episodes in other segments, must cover most of its time and be heavy enough, or the path's own must hold half of its lost samples. A burst of up to 40 samples has no sure times, and goes by overlap as before. In the console the stages must hold three quarters of its loss.

**Wrong guess.** Times alone listed a repeat on a made-up day: diluted by a second carrier, an outage ran on into the background for 12 minutes.

**Cost.** None measured: 18 made-up days have the same scores as before.

**Tests.** `Incidents.ATunnelsTroubleIsLeftOutOnlyIfAnotherSegmentsCouldBeAllOfIt`, `test_a_stages_blip_hides_no_far_greater_loss_from_end_to_end`.
