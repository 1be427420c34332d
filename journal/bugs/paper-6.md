# paper-6: A sampled watch whose delay drifts by more than its limit on variation is not `met`

State: no broken promise.

A model tester found it, after [office-4](fixed/office-4.md)'s fix. The manual named only lines under 8 samples a second, and now names sampled watches too.

A flow's variation is above the least of that flow's second, and roll-ups of flows do not count their seconds. So one busy flow with no variation reads like many with one sample each, whose true variation is unknown.
The promise says when a line may be `met`, and calling this one so would bring office-4 back for watches. A watch at 1 in 1, which is the default, is not affected.
