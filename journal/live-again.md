# live-again: After ten sites return, live seconds take 5.6 s to be final again, against a promise of 5

State: open.

Timing `rehearse OUT ten-sites` against 0.5.0 found it, on an idle machine of 32 cores. It came with this release's fixes.

| Three runs each, in turn | Live again | Backlog final | Most memory | Violations |
|---|---|---|---|---|
| 0.5.0 | 3.8 to 3.9 s | 31 to 33 s | 956 to 1,006 MiB | None |
| 523c2b0 | 5.5 to 5.7 s | 33 to 34 s | 971 to 980 MiB | None in two, and 396 `served_late` of up to 10.9 s in one |

**Not traced.** The likely cause is that more verdicts now read far back, and so wait for the backlog. No fix has been tried.

In the run with violations, the checker's own follower of all sites spent 20 of 45 s digesting pages, and 2.1 s on one. So some of `served_late` is the reader's time ([K77](K77.md)).

**Test.** None fails on it: `rehearse` prints the time, and does not judge it.
