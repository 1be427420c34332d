# sifter-6: a disputed source is trusted again while its accuser's uplink is cut

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. 6e212035 fails too.
- **Promise:** P6, P7, P32, P69.
- **Shows:** a is 40 ms ahead, and in dispute with b. From 6 s after b's uplink is cut until it is back, final rows from a to c are 40 ms off within 12 µs. The manual says that a source is dropped until other packets clear it.
- **Cause:** a notice covers a few seconds (`Contradiction::found_in`), and `find_disputes` renews none while an end has not reported.

**Test.** `tests/finds/clocks/accuser_is_cut_off.py`.

**Fix.** While a probe of the accusing site sends no batches, scouts renew its notices.

**Cost.** A site stays degraded for as long as its accuser is dead, or until its own probes restart.

**A limit.** If the path itself falls idle, the notice ends within a minute, and a source that is still wrong is believed again. The captures are those of a network in which the other site was wrong (`test_two_truths_a_dispute_ends_*`).
We chose not to hold the dispute: the good one of the two would be degraded on all its paths, with no packet that could clear it. It would also need a new message, since an idle lane has no scout, and the other lanes do not hold its records. That is a judgement, and the opposite one is defensible.
