# guards-2: excluding a group's only source counts as a join (wrong answer: false loss; plain use; P197)

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- Trigger: IGMPv3 TO_EX({S}), where S is the only source. Expected: `left_group`. Got: 400 of 600 lost.
- BLOCK({S}) is taken as a leave, but the same host's next answer to a query, IS_EX({S}), undoes it: 280 lost in one run.
- Cause: `read_group_records`, same file, takes every exclude record as a join, whatever its sources.
- Close to B23, though no source is kept here. docs/routes.md lists "Exclude" as a join, so the behaviour follows that table.
- Rule: a source that the receiver excluded is not lost. MLDv2 shares the code.

**Test.** `tests/finds/guards/guards-2.py`.
