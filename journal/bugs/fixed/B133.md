# B133: Above the disk cap, minutes expired before a watch's sums were made from them

State: fixed.

From the project's own list. After an upgrade, a restore or a new watch, that watch's history for the oldest time was gone, and named as expired.

**Cause.** No pools were made above the cap, so expiry did not wait for them.

**Fix.** Pools are made above the cap too, oldest first, and their minutes wait for that. Nothing newer expires in their place.

**Cost.** The cap is passed for as long as those pools take, at about 32 MB a second.

**No fix.** A disk with less room left than a tenth of its results must free some at once, and a shard that lacks results cannot be pooled. Their minutes give way as before, and that is named.

**Tests.** `UnpooledMinutes.ArePooledBeforeTheyGiveWayToTheCap`, and `UnpooledMinutes.ThatGaveWayLeaveNoShortSumAndAreNamed`, which now needs a full disk.
