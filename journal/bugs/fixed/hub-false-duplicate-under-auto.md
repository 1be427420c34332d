# hub-false-duplicate-under-auto: a leg counts a twin as a duplicate

State: fixed.

Found by mix 440401 of `scenarios/nat_mix.py`, and again by 450084. It has `auto`, a surge, identical packets and an outage in the hub. In one second the first leg and the transit have `duplicates` 1, where there was none. Their other counts are right.

**Cause.** The second before had thinned away its twin, so `wan` had no ruling on that. The steps took it for a copy: see [B33](B33.md).

**Test.** `tests/system/mended_mixes/decided/hub-false-duplicate-of-twins-under-auto-440401.toml`.
