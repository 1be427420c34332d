# console-6: tracks that do not exist

State: open.

Found by a model tester, who read the cause in the code of 0.5.0. No fix has been tried.

- **Steps:** pause west-h1 for 90 s, and open north → west at 2 min.
- **Got:** 8 tracks for 4, because `/paths` gives older provisional rows no `carrier`. The extra ones say "no samples" for time with traffic, and colours repeat.
