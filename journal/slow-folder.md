# slow-folder: a probe's folder that was made under a slow clock may vouch for time before it existed

State: open.

A model tester read it in the code. It has not been reproduced, and has no test.

It takes the loss of every disk and of etcd, and a new probe folder whose first run had a slow clock, was never heard, and was followed by a run with the right time.
`recover` dates the folder by that first run, so seconds that were final in between could get blind rows and not be named. Nobody has tried a fix. Closing the pauses of a folder that was never given a milestone may be one.
