# sieve-3: A tap with bursts of over 3 s never learns its habit

State: open.

A model tester found it. With traffic that runs 4 s and rests 1 s, 158 of 186 losses were found. 0.7.0 found all.

**Cause.** The fix for [capture-3](capture-3.md) starts its minute again after each run of over 3 s.

**Why it stays.** A mirror that goes dark every few seconds gives the probe the same frames, and false loss is the worse error. To mend both, batches would have to list pauses, so that only the packets due in one are unknown.
