# lanes-1: A tap that lacked some flows for a while was not caught, if anything the other way never arrived

State: fixed.

Found by a model tester. The fix of [wires-8](wires-8.md) caused it: any packets that went missing meanwhile passed for the tunnel that those flows had taken. 531 were falsely lost.

**Fix.** A disguise begins and ends with the spell, so such packets must be three times as frequent then as at other times. The hop samples had the same fault, and now share the rule (`Absence`).

**Cost.** Flows that join a tunnel which is busy already make other loss `inconclusive` for the spell.

**Test.** `test_a_tap_that_lacks_some_flows_for_a_while_is_caught_though_others_never_arrive`.
