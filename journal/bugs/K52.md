# K52: A month's incidents or watch line cannot be had at the reference load

State: no broken promise.

Found by the project's own reading. By extrapolation a month's incidents take about 3 minutes there, and a watch's line hours.

No promise covers how much one request can read. Those that apply hold: the answer comes within 60 s, names what it did not reach, gives a null `outage_minutes`, and calls no such line `met`.
Shorter periods, or one site at a time, give the whole. Since [reread-3](fixed/reread-3.md), a report for one site reads only that site's rows for its incidents.

`Routes.NameWhatWasTooMuchToReadInTimeAndStopReading` shows the naming.
