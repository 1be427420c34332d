# console-10: smaller faults

State: open.

Found by a model tester, who read the cause in the code of 0.5.0. No fix has been tried.

- Fleet said "west-e1, west-h1 have been silent for 9 s" when west-h1 had been for 321 s. Its `retire` command names only west-e1.
- `10.5.1.1:38229` lists a flow in which 10.5.1.1 has another port.
- A live report covers other times than the dates above its link, by 6 s.
- "Stale since" uses the browser's clock.
- For about a second after a restart, Fleet says that the two healthy collectors cannot be reached.
- `#/flows?order=constructor` blanks the page with a TypeError.
