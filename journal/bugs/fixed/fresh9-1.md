# fresh9-1: On a bursty lane, a stray a second hid most of a dead server's loss

State: fixed.

A model tester found it. It was a regression of the fix for witnesses that only one side counted ([K16](../K16.md)). At 1 in 16, 43 of 414 lost samples were found, where 396 had been.

**Cause.** If any two near blocks listed witnesses to different depths, as one probe's do in a burst, no missing witness was weighed against the strangers. Strange witnesses still counted, so each was worth 16 times too much.

**Fix.** A missing witness is left out only if it could not have shown as a stranger, by the same two conditions that a strange witness must meet. The tester's case finds 396 again.

**Tests.** `test_a_stray_a_second_beside_bursts_does_not_hide_a_dead_server`, and the mixes `a-sibling-lists-no-witnesses-*` for the other way.

**Tried.** Asking only whether the slots before it would have listed it gave a false loss in 1 of 48 variants of those mixes. The slots until it could arrive count too.
