# Judging only the lanes that have traffic

**Problem.** Every pair of sites had 1.1 KB of state, was asked about at each slot, had an entry in each second's needs, and was listed in every block's header.
1,000 sites make 500,000 lanes, of which 20,000 had traffic. The event loop filled up, and rows took 46 s.

## Options

| Option | Outcome |
|---|---|
| One set of seconds that is final for all lanes, with exceptions | Not built. A site that is added later would inherit it, and one late site makes all its lanes exceptions. |
| One state for each group of lanes that are alike | Not built. Sites' batches come at different times, so the groups would split at every slot. |
| **Seconds for each site.** A lane has those that both its sites have. | Kept. A lane with anything to judge wakes, and runs the same code as before. |

Three things had to be in the chain, because another replica may finish a second:

- **Withheld seconds.** One site has a slice, and the other reports later with none, since all was lost. The next proposer reads only the second site.
- **Fingerprints.** Sites with different settings get rows with no traffic at all, and they too may report at different times.
- **No second in vain.** A site gains a second only if that makes it final in some lane. Otherwise a shard's span would grow, and `recover` would close seconds that never were final.

## Counted work

`count_work`, on `wide.toml` with eight hubs and three collectors. The count of final rows is the same. "After" also has [fuller blocks](fuller-blocks.md), and others' small changes of that hour.

| | 100 sites, 4 hubs each, 8 s | | 200 sites, 1 hub each, 7 s | |
|---|---|---|---|---|
| | Before | After | Before | After |
| Collectors' instructions, millions | 5,237 | 3,005 | | |
| CPU seconds in user mode, probes included | | | 9.3 | 4.7 |
| MB written to disks | 26.3 | 15.0 | 50.0 | 15.1 |
| MB between collectors | 14.0 | 9.6 | 22.6 | 10.1 |

Of the 3,005, matching and scouting now take 31%, the agenda's reviews 14%, skims 9% and needs 2%.

## What failed

The first real run, `many.py 400 40 2`, took 66 s to final. The shared machine was at a load average of 280 and its disk stalled for seconds, but the profile showed lanes being reviewed again.
Our reading is that sites which start or fall behind all look odd, so that every lane woke just when there was least time. Waking for seconds that can have no rows now waits a second for each 50 sites, and ten times that under strain.

| One run each | Load average | Collectors' cores | Of those, loops | Worst time to final |
|---|---|---|---|---|
| Before | 120 to 180 | 3.53 | 1.13 | 4.1 s |
| Waking at once | 280 | 3.07 | 1.30 | 66 s |
| With patience | 260 | 3.37 | 0.69 | 19 s |

Every row checked was right. The last two were starved, and read their input again, so **these runs do not show the goal of 3 s at 1,000 sites**.

At first every lane began asleep. A collector that took a shard over then skimmed all that waited in one long job, and showed no lag meanwhile.
So the simulation at twice the capacity never thinned. A shard with no more lanes than sites now begins with all awake.
That left the fault in networks of over about 100 sites, which the simulation does not reach. With every lane made to begin asleep, `--squeeze cores` thinned in 1 of seeds 1 to 6, and 4 were late.
A skim that waits now counts as lag, and takes its turn by its age. All 6 then thinned and none was late, though seed 1 still thinned at the end of its run.

On paper, a lane first slept through any late probe. But then a dead edge probe would have kept the `wan` roll-ups of a thin lane provisional for hours. Such lanes now wake.

Hubs were at first skimmed only in the shards where they had lanes of their own. A temporary check in the matcher looked for rows in seconds that `match/quiet.h` calls quiet.
It found none in over 220,000 such verdicts of the simulation. But made-up input did: with a blind source and a last leg that drops everything, only the hub has slices, and its leg has 100 losses a second.
Hubs are now skimmed for their spokes' lanes. Waiting for them too would make that verdict the same whenever they report, but a dead probe at a hub would then wake every lane.
Giving such seconds no rows at all would do so too, and would hide a true loss in `analyze`. The two were later combined.
A site that is blind gains a second only once its lanes' hubs have reported, and a dead probe at a hub wakes only such a site's lanes. If the source could see and neither end saw anything, the path has no rows, in `analyze` too.
That hides no loss, since a step without `wan` counts one only beside a blind end. A silent standby does not count as blind, or one at each spoke would wake every lane.
With clocks that may be over 270 ms apart, the hub's sighting can precede the window's last departure. The legs were then followed if the hub had reported, and not otherwise.
We took that to matter only if the source's tap missed everything unawares. A test showed that a healthy path's first packet lost its transit too.

| Option | Outcome |
|---|---|
| Every site always waits for its hubs | Argued. A dead probe at a hub would wake every lane. |
| Count the early sighting in the next second | Argued. A row's second is the one in which the packet passed `from`. |
| While a hub is late, sites gain their seconds 4 s later | Argued. Those who follow `end_to_end` would wait too. |
| **The source's sightings decide,** over all the time in which the packet can have left | Built, in `match/legs/idle.cpp`. A late hub is given the largest clock error, 3.5 s. A site waits for a hub if either last stated an error of 125 ms or more. |

One gap is left. A sleeping lane does not wait for a hub whose clock was good when last heard. If that clock then drifts by over 125 ms while the hub is cut off, a path's first packets can lack their steps from the hub on.

## Left

- Each shard still reads every site's headers, so that work goes with 48 times the probes. One skim for all of a collector's shards would end it.
- The atlas keeps 88 bytes for each lane. Needs and the status pass over all lanes, though with little work for each.
- A site whose axis error is over 0.6 s keeps all its lanes awake.
- A shard still has one live judge. One lane dominates a busy shard, so judges by lane would gain little. Judges by direction would double that lane's joins. Neither was built.
