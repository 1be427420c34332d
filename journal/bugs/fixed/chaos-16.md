# chaos-16: an answer about a hub's probe lacked seconds, and did not name them

State: fixed.

A model developer's run of `tests/rig/load_with_faults.py` had one such answer, and a second one traced it.

- **Promise:** P108. Two probes are late at once.
- **Shows:** the source's hand-off and one of the hub's are paused for 6 s. Just after they resume, `/paths?from=hub-blue` has no row for some seconds and names none: 3 of 5,803 answers.
- **Cause:** once the late records have come, the second is no longer awaited, but its rows on the board were made without them. Those rows have one for the sender that says it waits, so path queries named nothing. `from` filters that row out. With only the source late, the transit has no row, and such a draft is withdrawn.

**Fix.** A query with `from` names those seconds, as a query for flows already did.

**Test.** `NamedTime.AnotherProbesSecondsAreAwaitedUntilTheSendersBacklogIsMatched`, and `tests/finds/readers/answer_about_a_hubs_probe.py`.
