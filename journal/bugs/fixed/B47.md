# B47: False duplicates while sites' settings differ

State: fixed.

The project's own mixes found it, on a build patched to give each site its own fingerprint ([ledger-5](ledger-5.md)). Patched again, 4 of about 300 thin mixes had it, and each had a leaky tap.

**Cause.** Strangers show that a near tap leaks, but under other settings every packet may be one, so they are set aside. That was taken for no leak, and a missed twin's arrival for a duplicate.

**Fix.** While two stages' settings differ, a leak is possible. None of the four has a false duplicate now. The test is `Leaks.WhileSettingsDifferAnArrivalTooManyIsNoDuplicate`.

**Cost.** True duplicates go uncounted meanwhile, and their packets untimed.

**End.** A missed twin could still deliver a packet that was lost. Taking the leak for likely mended that, but left up to a third of all packets undecided.
Now only a packet whose delay is grossly odd is unknown: `Leaks.WhileSettingsDifferAMissedTwinDeliversNoLostPacket`.
