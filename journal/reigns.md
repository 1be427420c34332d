# Reigns, sent marks and floors

## The problem

After etcd and the newest blocks were lost, `recover` inferred which seconds had been final. It went by acknowledgements, by counts of owed batches, by the age of probes' folders and by the numbers of network files.
Each fix to one inference brought a new bug: [fresh14-1](bugs/fixed/fresh14-1.md), [fresh14-4](bugs/fixed/fresh14-4.md), [seed-88100113](bugs/fixed/seed-88100113.md), [stale-founding](bugs/fixed/stale-founding.md), [fresh11-4](bugs/fixed/fresh11-4.md), [steward-2](bugs/fixed/steward-2.md), [fresh5-1](bugs/fixed/fresh5-1.md), [keeper-4](bugs/fixed/keeper-4.md).
About 1 `restore` seed in 400 made a final row again, because a second can be final from a batch whose receipt never came.

## The decision

Record the facts. A spool holds the reign that it reports to and how far it has sent. A batch holds digests of its file. The charter holds each loss, with a floor for each probe. docs/cluster.md has the rules.

| Change | What it ends | How that is known |
|---|---|---|
| The pin | stale-founding, fresh11-4, keeper-4 | By reading: it was built together with the floors |
| The sent mark | seed-88100113, and `restore` seeds 73000704, 91000928 and 91001302 | A trial that only closed up to the mark |
| Floors | fresh14-1, fresh14-4, and the rests of audit-8 and slow-folder | By reading |
| Digests | steward-2, fresh5-1, and the rests of fresh7-1, restorer-2 and fresh11-2 | By reading |

Any change shifts a seed, so the three seeds' case is also a unit test, `Recovery.SecondsThatWereFinalWithNoReceiptAreNotJudgedAgain`.

## Options that were weighed and not built

- **A mark that stands still while reports go to a cluster whose etcd is lost.** Those reports turn final after `recover`, so a probe that was cut off just then would have too low a mark. The mark is always true instead, and a collector that may have gone back takes no reports.
- **One hole for all lanes, up to the highest mark.** Two sites that were cut off would lose hours that they never sent. Each lane has its own end (`RestoredDisk.KeepsAllThatWasNeverSentOnALaneWhoseSitesWereCutOff`).
- **The reign's start as a new folder's floor.** The start of its present run is as safe, since it is counted on a steady clock, and keeps what that run has spooled.
- **No rows at all below a floor.** The manual says to replay captures again after a restore, on folders that are new. So a replay gets rows, except below a mark.
- **Skipping heights in a cluster that was founded anew.** It has no blocks to protect, and a cursor's hash tells a former follower. The charter alone records that loss.
- **A new reign whenever probes are adopted.** A cluster that has lost nothing only lists their reign among those that it succeeds.
- **A random id for a drill.** Each machine runs `restore` by itself, and they must agree. It is a hash of the original's.

## What failed

- `mixed` seed 10 named a hole in a cluster that had lost only etcd. A new folder's first gap could not be delivered while the probe was turned away, and passed for acknowledged reports. The status now says that a gap is owed.
- `recover` no longer waits for probes after it has rebuilt etcd. Its peers then refused its blocks, the order moved to another collector, and half of the message was lost. It now waits for them.
- A probe kept dialling the two collectors that it prefers, though they turned it away. It now goes round all.
- A probe waited for a pong after every outage, which broke a test's limit of 450 ms by a round trip. Sending blind, for the collector to refuse, is not safe: the mark must move first, so a connection
  that dies before the refusal costs a restored cluster the whole spool. The collector now shows its reign in the TLS handshake, and the limit holds.
- Taking over one old folder, long after the founding, put `--config` in force for all time. That withdrew every version since, and named the whole history of each added site as lost.
  No file is replaced now once reports were taken and a version applied (`OldFolder.ThatIsTakenOverCostsNoSiteOrVersionThatWasAddedSince`).

## Costs

- After an outage a probe syncs its mark before it reports. While any probe has no floor, it also waits for a pong.
- A cluster that is founded anew takes old folders only after `recover`, and names all earlier time. `up` runs it by itself.
- Collectors that all restart while etcd is lost take no reports until `recover`. Probes spool.
- A site with a dead probe loses its lanes until `recover`, and that is named.

## What is left

- [K4](bugs/K4.md): with no witness, nobody knows of a loss.
- A mark is too low if its folder was put back, is one of two, or refused writes. The lane's other probes usually cover that. Where none does, it is a limit:
  `RestoredDisk.CannotTellSpoolsThatWereNeverSentFromCopiesOfSpoolsThatWere`.

The digests first left out carriers, so `recover` believed its `--config` about them. The roster now has them, and one probe that differs is enough to refuse a file (`Restore.RefusesAFileInWhichOneProbeHasAnotherCarrier`).
