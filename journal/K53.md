# K53: a provisional second that is named in `unavailable` can go back

State: open.

Found by the project's own runs. A replica that has lost input shows what it has, and names the path. No fix was tried in this round.

Test: none.
