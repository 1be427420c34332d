# B60: A fault turned an empty row's `not_capturing` into `inconclusive`

State: open.

The project's simulation found it, in `mixed` seed 131000733. That seed passes now. `routes` seed 550000244 shows it.

**Cause, by reading only.** One line makes that change: in `blame_wrong_sources`, after a notice that two captures' clocks may be far apart. Scouts under faults may give such a notice where the fault-free matcher has none. Both reasons leave the row empty.

**Test.** Both seeds are in `tests/known/test_seeds.py`. Seeds shift, so they are not strict.
