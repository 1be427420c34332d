# hidden-copies: a leg does not find the loss of some copies at a hub

State: open.

`test_random_copies.py` excused two kinds of network from finding their loss. Without that, 4 of its 25 fail. None has a wrong count.

| Seeds | Network | Found |
|---|---|---|
| 8, 18 | The copy that the hub would not have passed on is dropped on its way there | None |
| 22 | The hub copies, no circuit is named, and nothing answers | 50 of 300. The rest are `repeats`. |
| 24 | The answers pass only the dead carrier's taps | 154 of 300 |

**Cause.** `wan` follows no copy that begins or ends at a hub ([assayer-13](fixed/assayer-13.md)), so such a step is lost only where its flow is seen to go on. Seed 24 was not traced.

**Test.** `tests/known/test_hidden_copies.py`.
