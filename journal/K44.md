# K44: `analyze` places a site with one-way traffic by a guess of 20 ms, which may fall on its slower carrier

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. `analyze` places a site with one-way traffic by a guess of 20 ms, which may fall on its slower carrier: 9 wrong seeds in 60 of one mix. The mend was left out.

No fix has been tried since.
