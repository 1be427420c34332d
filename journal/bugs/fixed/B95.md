# B95: Recovery missed its deadline in three ways

State: fixed.

The simulation found each. No row was wrong.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Replacing a destroyed collector took 61 s (`expiring` seed 84000252). | The newcomer waited a minute for that collector before it took word of expiry. | One that was removed while out of reach is not waited for. | `Retention.ANewcomerDoesNotWaitForTheCollectorThatItReplaces` |
| A report was neither acknowledged nor refused for 20 s. | In a cluster of two its shards had moved, and a new replica fetches only what some row needs. | It is refused after 1 s if too few of its addressees are left, and the probe sends it again. | `Keeping.AReportWhoseShardsMoveAsItIsSavedIsAnsweredSoon` |
| A collector never caught up (`mixed` seed 131003760). | The simulation was wrong. Told that a leaver "cannot leave yet", its operator destroyed it, with the last copy. | That operator gives the order again. | That seed, which now loses nothing |

The first test at first passed without its fix. The wait needs a second replica that is catching up, and then took 58 s, against 10 s now.

**Cost.** None found.
