# K48: an outage that loses no sample could be `met`

State: fixed.

Found by the project's own runs. Where the sending probe was off, it was fixed by [history-4](history-4.md).

**Cause.** A second's packets had vanished only if the far tap listed all that it saw within the loss wait. A busy probe lists only a share, so an outage that ended within the loss wait left no trace.

**Fix.** Both ends list by the same hash, so the lists are a finer sample. A second has also vanished if at least three of its packets would be in every far list and none is, no arrival that the near end
would have listed is a stranger, and at least three others are known to have come. The last keeps a NAT's packets from vanishing.

**Cost.** An unsampled second of such a path waits for its first listed arrival, where it waited for any.

**Left.** These give the same captures as a healthy path, so no fix is possible:

- An outage in which nothing is sent is a sender's pause.
- One in which under three packets are sent is that many stray losses. Their own seconds are suspect, and the silence around them is not.

A probe that is short of budget lists nothing, and a path that rewrites its packets shows only strangers. There only samples and gaps tell.

**Tests.** `Vanished.ABusySecondDoesThoughThePathIsBackWithinTheLossWait`, `Vanished.NoBusySecondDoesThatArrivesOrIsRewritten` and `test_nor_is_a_short_outage_of_a_busier_path`.
