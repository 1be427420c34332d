# live-again: After ten sites return, live seconds take 5.6 s to be final again, against a promise of 5

State: open.

Timing `rehearse OUT ten-sites` against 0.5.0 found it, on an idle machine of 32 cores. It came with this release's fixes.

| Three runs each, in turn | Live again | Backlog final | Most memory | Violations |
|---|---|---|---|---|
| 0.5.0 | 3.8 to 3.9 s | 31 to 33 s | 956 to 1,006 MiB | None |
| 523c2b0 | 5.5 to 5.7 s | 33 to 34 s | 971 to 980 MiB | None in two, and 396 `served_late` of up to 10.9 s in one |

**Cause.** It is the price of [K19](fixed/K19.md)'s fix. Printing who asks for older slots showed about 140 verdicts a second that now read 4 s further back, where 0.5.0 had almost none. They are those of
thinner lanes with a lost packet, which look there for a sign of rewriting.

Such a verdict needs 9.45 s of its probes' reports in place of 5.45. Within 1% of the link a site sends about 1.9 s of reports a second, and dialling takes about 0.7 s. That makes 5.6 s, as measured.
Lanes with no loss in that second are as quick as before.

**Wrong guesses.** The rules that read 12 s back hardly ever run at the reference load. The probes' dialling had not changed.

**Why it stays.** No order of sending shortens it, so one of three must give: the 1%, the evidence against false loss, or the 5 s. Sending only the slices that such verdicts lack would keep all three, but batches are sent and saved whole.

In the run with violations, the checker's own follower of all sites spent 20 of 45 s digesting pages, and 2.1 s on one. So some of `served_late` is the reader's time ([K77](K77.md)).

**Test.** `test_live_again_ten_sites_are_within_5_s`, only with `REHEARSE=1`.
