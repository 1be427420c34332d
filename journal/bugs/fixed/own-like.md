# own-like: a heartbeat that begins to take a hub's NAT is lost for 3 s

State: fixed.

Found by model-made networks that were written to test the second fix of [gleaner-1](../gleaner-1.md). It is older than that fix.

- **Severity:** medium. False loss with no fault, of a flow whose data never changes.
- **Cause:** a trace beside a packet that crossed was taken to show that somebody else sends the same data. But the flow's own later packets, once moved, leave such traces too.

**Fix.** Where IP IDs differ, a trace with the packet's own ID is overruled only if the packets that crossed had such traces too. Among identical packets, a like's trace must lie between two that crossed.

**Failed attempt.** Looking for that only in the window hid the third second of an outage beside a true like, 650 of 28,953 losses. The last 14 s are now read as well.

In 400 such networks the false losses fell from 6,772 to 1,370, and no true one was hidden. The rest all have a hub that both translates and sends the same data.

**Cost.** Such a verdict reads 14 s back.

**Test.** `test_a_heartbeat_that_begins_to_take_a_hubs_nat_is_not_its_own_like`. No earlier test changed a constant flow's way in mid-stream.
