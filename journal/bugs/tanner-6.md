# tanner-6: Once a newer backup turns up, the sum at its end is served short

State: open.

A model tester found it, and read the cause in the code.

- **Severity:** wrong answer, though the omission beside it names the time. A variation of [cooper-5](cooper-5.md) and [warden-10](warden-10.md), and no regression.
- **Promise:** P64, P63, P286. It takes a lane whose probes are first heard after `recover`, and a newer backup.
- **Shows:** the final row of a 10 s step has `sent` 100 of 200. The seconds that came back are still named as lost.
- **Cause:** that lane's hole is only in the charter. `is_cut_short` (src/cluster/query/lost_time.cpp) takes a sum that lies wholly below the floors for a replayed capture's.

**Test.** `tests/finds/tanner/tanner-6.py`.
