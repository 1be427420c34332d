# same-data-alibi: an edited flow is lost while another carrier's tap misses the same data

State: fixed.

We found it when the script that replaces [alerts-3](alerts-3.md) raised a loss alert that it should not have. 0.7.0 does the same.

- **Severity:** medium to low. False loss, for about 2 s on either side of the fault.
- **Shows:** Red edits every payload of a flow. Blue carries the same data between two other hosts, and its near tap misses a second of it. 251 of Red's packets are lost.
- **Cause:** Blue's strangers have the core of Red's missing packets, so they pass for those under other headers. The flow then has matches, with Blue's delay. `pair_off` (src/match/fate/loss/edited.cpp) expects an edited packet after that delay, and so finds none.

**Fix.** Matches under other headers do not say when a flow's own strangers are due. If it has a run of those, about as many as it has missing, they excuse its packets.

**Wrong guess.** We first blamed the late declaration of a silent tap, and could not reproduce it with `analyze`. The script's two flows shared their payloads by chance.

**Test.** `test_the_same_data_beside_a_tap_that_blinks_gives_an_edited_flow_no_loss`, which also demands the loss if Red drops the flow.
