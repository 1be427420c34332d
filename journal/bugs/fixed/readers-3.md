# readers-3: a path cut while its sending probe was off was `met`

State: fixed.

Found by a model tester. The cause and fix are those of [history-4](history-4.md). Coverage went from 98.8% to 33.1%.

Test: `Entry.AGapInAProbesTermIsBlindThoughNoTrafficShows`.
