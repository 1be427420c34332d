# K8: `recover` closed more seconds than it had to

State: fixed.

The project's own runs found it, in two parts.

**The hole ran on** for 21 s after the last lost report, through every second that could read it. No such second can have been final.
If all of a shard's probes are heard, the hole now ends with that report, and later seconds are judged with the lost input as a gap.

**Seconds that still waited were closed,** in all lanes of the shard, though their input was on the disks or in a spool. etcd knew only the seconds in which anything was final.
A swap now also writes which segments of those have been open for over 10 s, and `recover` leaves them open. It names the head that it is for, so a record that is outdated, or that an older collector passed over, counts for nothing.
Where etcd has the span, seconds outside it are closed only if their own input is gone.

**Cost.** While a shard has such seconds, each swap has one more write, of about 25 bytes for each lane that waits. A healthy shard has none.

**What stays closed,** as promised: what may have been final. That takes in the span's last 10 s, anything beyond 128 entries of 16 ranges, and all that the old disks had if etcd is lost too.

**Failed attempts.** Judging final seconds again changed rows ([recovery](../../recovery.md)), and gave a follower them twice. No disk can tell whether they equal the old ones, since etcd has only the head's hash.
Working out lost slots by site was thought to be needed. It is not: an open second whose input is gone already turns final as unknown.

**Tests.** `Recovery.TheHoleEndsWithTheLostReportsIfEveryProbeIsHeard`, `Rollback.SecondsThatWaitedAreJudgedFromTheInputThatSurvives`.
