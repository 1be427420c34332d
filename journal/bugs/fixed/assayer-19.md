# assayer-19: one flow that changes carriers on its way merges another flow's copies

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. Hidden loss and false delays.
- **Promise:** P42, P58, P69.
- **Shows:** a feed goes over Red and Blue, and Red drops 200 of its 2,000 packets. A slower flow leaves by Red, and an interconnect brings it in by Blue. The whole feed then counts under Blue, timed at Red's 10 ms where Blue takes 30. No row has the loss or a reason.
- **Cause:** `Carriers::weigh` (src/match/fate/twins/carriers.cpp) takes the taps to overlap for the whole lane if over an eighth of its packets stray.

**Fix.** Many copies that arrive apart now outweigh packets that stray.

**Test.** `tests/finds/copies/one_flow_changes_carrier.py`.

**Cost.** The flow that changes carriers is then unknown in `wan`.
