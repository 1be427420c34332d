# The collector says what a figure covers

## The problem

A dead probe counts nothing, so the counts that are left read as 0% loss. Model testers found a green 0% in four releases running.
Each time the console gained a rule for the steps that they gave. By d6d16959 it had about 150 lines of such inference, and a second query to feed it.
The matrix had a copy of one rule in C++, and reports had none of them. Two cases were open:

- A ranking gives the final part of a held-up flow in place of its sum. The console did not compare that row's time with the period, and showed "0%, final".
- A late probe's seconds were in no line's time. With a hub's probe dead, its carrier's total had 0% loss, 100% availability and 100% coverage.

The cause is the same in each: only the collector has the question, the rows, the omissions and the status at one moment.

## What was built

`reports::Assessor` gives each sum a share of time, a share of packets, a state and up to three causes. It also lists the gaps, in which a missing row is not "no samples".
The console looks those up, and `coverage.ts` is gone. Reports use the same causes, and count late and lost seconds as unknown time.

| Question | Options | Choice |
|---|---|---|
| Where it goes | A field of each row, or a list beside the rows | The list. Coverage depends on the question, while a final row never changes and `verify` compares all its fields. No message between collectors changes either. |
| Rows of one second | Always, or on request | On request. Their readers pull a million rows a second. |
| A page of flows over a long time | Path rows at the same step, or one sum | The same step up to 2,000 intervals. Beyond that one sum, all of whose blind seconds are held against each row. |
| Time before a probe first reported | Lacking, or not counted | Not counted, as before. No collector knows that time, and a new cluster's first day would show no figure. |

Only the choices were built. The other options were argued.

## A report's ranges

Below the floor on coverage, loss now reaches up to 100%, and no threshold is `met`. Strictly the low end is 0, since the missing time may have had any number of packets.
That would clear a carrier that lost 10% for nine tenths of a month. So the low end takes the missing time to have been as busy, and the manual says so.

The first rule took a quiet figure away only below that floor. The browser test then found 0% on the leg *before* a dead probe: its 3% of pending packets were exactly the lost ones.
The second added pending packets, and the same line read 0% again once the probe was retired. Now any undecided share that could breach the limit takes the figure away.
The console's 0.3% was not used for unknown packets, since a month's report nearly always has that many.

## Silence is not available

A watched downlink that stopped for 20 s of a 42 s pass had 42 active seconds. With the same script it now has 21.

Dropping the silence altogether would make false breaches: a poll every 10 s with one outage of 30 s in an hour would be about 94% available, where the path was 99% so.
Silence therefore counts in the range's high end alone. Such a path is now `inconclusive` where it was `met`.

Rows keep their `available_seconds`, since they are final. The count of up seconds reaches a report as further entries of a row's list of watches.
A field of level 3 would be absent from peers' answers at level 2 and present in evidence, so a true report would fail `verify` until the level was raised.
With both counts at hand, a report of d6d16959 is proved from the same sums. Three of its reports gave its own hashes: from saved evidence, against its collector, and after an upgrade.

That check also showed that evidence held the network file's struct field by field, so that each new key made saved evidence unreadable. It now has a layout of its own.

## One burst, one figure

An incident's share of loss is that of its whole seconds. Its link to a report took in the part-second at either end, and the path's page found ends of its own.
Both now go by the incident's times. Taking the part-seconds in everywhere was the other way, and would make an outage read as less than 100%.
The report behind that link therefore lacks the few samples that were lost in them.

## Alerts after a takeover

In a large network a path that leaves its pool brings along only what *this* collector pooled. Keeping it in the pool for five minutes would alert on the wrong series.
Copying its history from rows would count it twice if the last collector had given it a series too. So its counters are left alone and raise nothing, and the recount from rows decides.
Such an alert comes one recount later.

## Cost

CPU of the one collector for each request, in ms, on 8 sites and a minute of 2,240 flows. Old and new ran alternately, twice, with three runs of 20 requests each. The machine was busy with other work.

| Request, with `step=all` | d6d16959 | Now |
|---|---|---|
| The 100 worst flows | 2.2 to 4.2 | 4.0 to 5.9 |
| All paths | 1.0 to 1.5 | 1.0 to 2.4 |
| All flows | 29 to 38 | 32 to 65 |

The console makes fewer requests, since it no longer reads the paths under a list of flows. Nothing was measured at the reference load.

## The test

`test_console_dead_probes.py` kills each of six probes on a path through a hub, while every step loses packets. No screen, command or report may then give a quiet figure, before or after `retire`.
