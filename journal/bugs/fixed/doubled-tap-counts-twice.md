# doubled-tap-counts-twice: A tap whose copies trail by up to 3 ms counted a heartbeat twice

State: fixed.

A model tester's captures showed 889 sent for 870. The copies have a lower hop limit: see [rows-2](rows-2.md).

**Tests.** `Laps.*`, `Doubling.AHeartbeatShowsItByItself`.
