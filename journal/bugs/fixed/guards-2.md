# guards-2: excluding a group's only source counts as a join (wrong answer: false loss; plain use; P197)

State: fixed.

A model tester found it, and read the cause in the code.

- Trigger: IGMPv3 TO_EX({S}), where S is the only source. Expected: `left_group`. Got: 400 of 600 lost.
- BLOCK({S}) is taken as a leave, but the same host's next answer to a query, IS_EX({S}), undoes it: 280 lost in one run.
- Cause: `read_group_records`, same file, takes every exclude record as a join, whatever its sources.
- Close to B23, though no source is kept here. docs/routes.md lists "Exclude" as a join, so the behaviour follows that table.
- Rule: a source that the receiver excluded is not lost. MLDv2 shares the code.

**Fix.** A probe remembers each sender that a message names, and lists those that are refused. An answer to a query does not undo another host's join, and a sender that goes on arriving is wanted. This also ends the part of B23 in which a receiver blocks one source and keeps another.

**Test.** `tests/finds/multicast/only_source_is_excluded.py`.

Also `test_one_of_a_groups_senders_is_lost_only_if_it_is_wanted`.

**Left.** See [sifter-9](sifter-9.md) and [sifter-10](sifter-10.md). The first fix also caused [sifter-8](sifter-8.md).
