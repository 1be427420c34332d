# porter-1: a datagram whose fragments take two circuits is lost while the second circuit's far probe is off

State: fixed.

A model tester found it, and read the cause in the code.

- **Promise:** P1, P55, P189. One ordinary fault.
- **Shows:** the router balances by ports, so first fragments take Blue and the rest Red. Red's far tap stops. All 496 later datagrams are final loss on Blue, with no reason. With no `circuit` names they are unknown.
- **Cause:** `Suspects::excuse` (src/match/fate/loss/loss.cpp:156) heeds only blindness within `reach_of` the first fragment's probe, though the rest of a torn datagram may come by any hand-off.

**Fix.** Any blind far tap excuses a datagram that came in part.

**Test.** `tests/finds/capture/fragments_take_two_circuits.py`.
