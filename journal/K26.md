# K26: Copies count in sent as unknown packets

State: open.

The project's own mixes found it ([copies](copies.md)).

**Fixed: mix 277.** A doubling edge overran, and two carriers' copies arrived at once, so two frames at each end passed for a run of two. A stage in between
that saw one packet now settles it. The test is `tests/system/mended_mixes/decided/a-doubled-edge-overruns-before-two-carriers.toml`.

**Fixed: a trailing tap upstream.** Its late copies made a packet seem to have left twice, so two carriers' copies were unknown in `ingress`: 1,674 of 1,675 in mix 8001986.
They are now set aside first. The test is `a-trailing-hand-off-before-two-carriers`, in the same folder.

**Open.** In mix 279 the same happens with a copy by the WAN and no stage in between. A run of two that loses a frame each gives the same records.
In mix 5000115 the WAN copies packets behind a rewrite, so `ingress` has no earlier record of their bytes. Taking such repeats for copies would
make false duplicates of every twin, which sampling hides at the source. The checker excused that until [K89](K89.md).

**Tests.** `tests/known/mixes/k26-*`.
