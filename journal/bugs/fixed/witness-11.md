# witness-11: With five collectors, one cut link turns final totals provisional again

State: fixed.

A model tester found it, and read the cause in the code.

- **Final state taken back; untrue status. One ordinary fault.** P5, P28, P114.
- **Trigger:** two collectors cannot reach each other. Both reach etcd and the rest, and rows go on turning final.
- **Got:** for as long as the cut lasts, one or both call an old final carrier's total `provisional`, with nothing named. Their `oldest_unfinished` goes back to before the first packet, with no holdup. The others say `final`.
- **Cause:** src/cluster/overview.cpp:181 judges the shards that no digest describes by the local tip, which is empty for a shard that the collector does not hold. `Job::ask_for_status` passes that on to the total.
- **Rule:** a shard that is not held here is judged by another replica's `FindUnfinished`, or by etcd.
- **Elsewhere:** `cluster_finality_lag_seconds`, whose `max` feeds `path:sojourn_held_up:bool`; `add_final_parts`; a stream started at `oldest_unfinished`, as docs/api.md advises.

**Fix.** A shard that is not held here goes by another replica's last word: its leader's digest, or else an answer to `FindUnfinished`, asked twice a second while no leader is in reach.

**Rejected.** Asking only when a status is made. That waits 50 ms, and collectors may be 70 ms apart.

**Test.** `Overview.FinalSecondsStayFinishedWhileAShardsLeaderIsOutOfReach`, and the script witness-11.
