# K22: A packet that takes 1.978 s beside its lost twin is reported lost

State: fixed.

The project's own mixes found it ([missed-twins](../../missed-twins.md)): mix 3220032.

**Cause.** The arrival was odd for the later twin and known to be contested, but it was still paired with that twin, so nothing stood in the way of the first one's loss.

**Fix.** Among fewer than three twins, a contested arrival keeps every sender that could have sent it from being lost. It costs an unknown packet in such a pair.

**Wrong guess.** Widening the delays that overdue packets are expected to take changed nothing: the arrival was contested already.

**Test.** `tests/system/mended_mixes/a-slow-packet-lands-near-its-lost-twin.toml`.
