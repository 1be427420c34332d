# Going on after results are lost

## The problem

etcd holds each shard's head, and replicas may build only on that block. With every collector emptied or put back from a snapshot,
nobody had it. Health checks failed for good, probes' batches were still acknowledged, and `recover` said that etcd had everything.
A disk lost just after `recover` ended the same way. Reading the code showed two more dead ends: any hole below the head stopped
the stream of final rows for ever, and kept a replica from counting as whole while a dead peer had not been asked about it.

## Options for the chain

| Option | For | Against |
|---|---|---|
| Move the head back | No new format | Heads only rise, which is how a rollback of etcd is detected. Heights are reused, so a follower's cursor skips rows. Seconds turn final twice. |
| Fill the heights with empty blocks | No hole anywhere | At one block a second or more, a year is over 31 million blocks a shard. |
| Mark the heights as expired | Readers know that case | Expiry works on whole pages and books, so it would take surviving rows along. The message would be false. |
| **Move on by a block that records the hole** | Followers, evidence and backups carry on, and the record is in the hash chain | Final ranges need a second version. The page on each side of a hole is never sealed. |

## Which seconds

Nobody knows which seconds the lost blocks had. Closing everything up to the present is safe, but throws away what probes spooled
during the outage, which may be 6 hours. Probes do know: a slot before their oldest unacknowledged one, which no collector holds,
went with the disks. So seconds close through the last that can read such a slot, 21 s later with the default loss wait. I had
guessed 16 s. With no probe heard nothing is closed, or a cluster that replays captures could never take another.

The named time first reached back for ever, since a lost block could have held a replay of any age. That is true, but after a restore it
flagged every query that began before the installation. It now starts at the shard's first final second, or at earlier input that still waits.
The price is that a replay of older captures, made after the last backup, goes unnamed. Its seconds stay open, so it can be repeated.

A first design had replicas drop any block that had been written off. An operator whose disks were merely unmounted would then have
destroyed them by mounting them again. Now such blocks are welcome, unless their final ranges reach past what was closed.

### Lost blocks whose input is still there

We first judged such seconds again, which looked like a kindness: no row is lost. But about 1 `disaster` seed in 150 then showed a final row as
provisional, left it out of an answer that named nothing, or streamed it twice. The probes' account dates lost input, and says nothing of blocks.

| Option | Why not, or why |
|---|---|
| Judge them again, and name them | A gap or a retirement can fall otherwise, so a final row can still change. Followers still get rows twice. |
| Close every second that has input | Collectors go on saving while they wait for `recover`, so that takes the probes' spools too. |
| Keep each head's final ranges in etcd | Exact, but they grow with the shard's lanes and change with every block. |
| Put the last final second in the head's record | Every message and file with a head changes, and so does the value that a swap compares. One number also closes the hours between two replays. |
| **A key beside the head, with the seconds in which anything is final** | The head's own swap writes it, so it is never behind. It changes about once a second, and is written only then. |

The price is that a second which still waited for one probe is closed too, if another part of it was final. Where etcd is rebuilt, the key
comes from the head's block. Where etcd and the block are both gone, only the probes' account is left. If etcd goes back to a snapshot along with the
disks, nothing in the cluster knows that it had gone further.

The three seeds that showed it pass, and 1 of the next 1,500 failed, for an older reason. With five collectors, a batch that had reached
one shard's replicas and not yet another's looked lost, if the probe's last status listed nothing as owed. That closed everything up to the present, which
after a long outage is the whole spool. `recover` now notes what probes owe before it sounds the collectors, and takes no status to speak for the last second.
None of 2,500 fresh `disaster` seeds failed after that.

## What the simulation added

The `disaster` mode loses every disk amid other faults. With only the write-off, 10 of its first 300 seeds never finished. In the one
that I traced, etcd had been away since the copies were made, so no head had moved, but acknowledged input was gone and rows would have waited
6 hours. `recover` now declares such slots a gap. It looks twice, 4 s apart, since a report on its way also looks lost. Two rules
for probes' own gaps then hid the new one: 18 of 500 seeds still failed, then 22 of 600 with one rule mended, and none of 600 with both.

A thousand fresh `disaster` seeds then left 8 clusters of four or five collectors waiting. Copies of different ages held a batch's parts
for some shards and not for others, and `recover` took a slot that any disk had for held. It now looks at each shard by itself.

## Backup

| Option | Against |
|---|---|
| Copy a data folder | Not online, and with over three collectors no folder has every shard |
| Save the stream of final rows | Loses the blocks, and with them the evidence |
| **An archive that fills itself as a replica does** | Needs the administrator's certificate |

The last reuses backfill, so it is incremental and checks each block, with no new code for either. In the unit test a run 3 s after
one of 300 s copies under a twentieth of its bytes.

At the size of the reference load it was correct but serial: one piece of 2 MiB at a time, each on a new connection with the certificates read
anew. We filled three collectors from `archive_bench --seconds 260 --keep`, on one machine with 32 cores and a load average of 60, so the times are one run each and only rough.

| Run | One piece at a time | Up to 24 |
|---|---|---|
| Full, 3,297 MB | 83 s, and 35 s of CPU | 62 s, and 27 s of CPU |
| The last 60 s, 813 MB | 27 s | 13 s |
| Nothing new | 2.5 s | 0.9 s |

At a load average of 25, the old code copied 2,484 MB in 40 s. A restore of 3,342 MB took 18 s and 30 s. Restored from the full backup and from
the incremental one, 237,736 path and flow rows read the same, byte for byte, as the source's. So did 5.9 million rows with the old code.

The reason for the change is distance. By our estimate a new connection takes ten round trips to carry a piece, which at 70 ms is 3 MB/s, and results grow by 13 MB/s. The machine
could not delay packets, so this was not measured on a real link. In the fake network, 48 orders over 70 ms take less time than 6 did. A fixed 24 was dropped, since on a link under 6 Mb/s
all would run out of time together. Threads were not needed, and would have kept the backup out of the seeded tests.

Restoring into a running cluster was dropped: probes report within a second of its start, and its chains then begin again at height 1.

## Three failures in 20,000 seeds, and three more

| Seed | Cause | Change |
|---|---|---|
| 4212124 | A pong waited through a probe's 6 s pause. It just missed the old estimate, and its midpoint moved the axis by 3.2 s. The step skipped frames. | Slow round trips count only after 5 s of nothing else, and move the estimate no further than they prove. |
| 4225476 | `apply` saw an unused cluster and dated its file for all of time. A second turned final before the swap landed. | A backdated version's swap also compares the heads. |
| 4227473 | A sync failed and the next succeeded between two looks, so the dropped batches waited 20 s as if queued. | A failure marks what waits, and is announced, as it happens. |
| 5004208 | A lone collector's clock stepped 18 hours ahead, and it closed the rest of the minute for probes whose input had ended. | After a step, only time that batches bear out is closed. |
| 5005679 | A cut-off collector with a slow clock dated a file before seconds that were final. | Half of the members must be in reach. |
| 5402284 | A power loss brought back an empty spool segment from an earlier run's failed write. It was out of order, and hid owed batches. | Empty segments are dropped at the start. |

The seeds replay on 870588f. Each has a test that needs no seed.

When verdicts began to read 16 s back, fresh seeds found two places that still assumed the usual reach. Input was deleted that a
second yet to open would read, and a shown loss was taken back while a gap out there was paused. Both now use the widest reach.

A probe's 65th run made the ledger forget the first run's gaps, and rows beside them waited 6 hours. A higher limit would only have moved that.
Old runs now fold into one, which keeps their gaps. With real processes and 90 restarts, 77 of 281 rows stayed provisional before, and none after.

In seed 8000551 a probe restarted with 75 s in its spool. Only an outage within a run sent the backlog's end first, so live seconds that
read it took 13 s. The first live report of a run now does so too.

**A wrong guess.** Seed 5102942 put a site at 1.01% of its link, and we blamed TCP's acknowledgements of late refusals. The fake network has no
acknowledgements. The 78-byte packets were resets: a probe was back from a power loss, and the fake repeated each of the old connection's
messages by its own timer, for most of a second after the first was refused. TCP repeats only its oldest segment, so the fake was wrong and the uplink is unchanged.

Once the checks also held each row's reason to the truth, 33 of 12,000 fresh mixed seeds failed, over four commits. Besides 8000551 there were three kinds:

| Seed | Cause | Change |
|---|---|---|
| 8004172 | A collector gave two wrong times in turn. Its time was then vague by seconds, and a probe with a good source added 9 s to its own error. | Beyond 2 s the probe disputes the collectors instead. |
| 8001720 | The same batches gave a loss or an unknown, by whether a gap was first closed as `not_capturing` or as `retired`. | All kinds of gap count alike. |
| 8000131 | With the far tap down, a lone packet that a later stage saw was blamed on identical packets. | It takes the far tap's reason. |

One `skewed` seed in 400, 8500262, gave false loss. Only a probe's dispute shows that a far probe with no source is misplaced, and a probe that has
just started has heard no collector. Disputing until it has would hide loss through every cut that follows a start. So the matcher doubts only when
one has just started, traffic arrives, and none of it matches in time.
