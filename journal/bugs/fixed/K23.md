# K23: False duplicates among twins behind IPsec, after silent taps

State: fixed.

The project's own mixes found it ([slews](../../slews.md)): mix 3225970. IPsec had no part in it.

**Cause.** One twin left while the near tap was silent, and arrived before the other one left. On a loose axis that arrival could pass for the second twin's, whose own was then a duplicate.

**Fix.** An arrival too many that precedes every known sender is contested if the near tap was blind just before, whether or not its delay seems odd.

**Test.** `tests/system/mended_mixes/twins-follow-a-silent-tap.toml`.
