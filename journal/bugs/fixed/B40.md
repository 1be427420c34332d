# B40: a thin way back across a bridging hub has no row in seconds with no sample

State: fixed.

A model found it by reading the code, after [missing-rows-on-a-full-machine](../missing-rows-on-a-full-machine.md).

- **Cause:** a step with no sample got a row only if hop limits or counts showed an unsampled way. A bridge changes neither.

**Fix.** There it is enough that the source sent packets by a carrier that leads only to a tap by which the samples leave.

**Test.** `test_a_thinned_way_back_across_a_bridging_hub_has_a_row_in_each_second`.

**Cost.** Under thinning, direct traffic on that carrier gives the hub's other taps rows with no packets.

**Then left,** and since fixed: a few packets that turn round at a routing hub's exit. Under thinning, each hand-off to which the file lets packets come now has a transit row (`test_a_thinned_way_that_turns_*` in `test_hub_blame.py`).
