# own-file-seeds: a few seeds disagree on where a probe's own file is outdated

State: open.

The simulation found them, after [own-file](own-file.md): `mixed` seeds 72001406, 72002135, 72002477 and 72004241, of about 4,500. Each has an `apply` that adds a site while some probe has only its own file.

In three, the first difference is that one side gives the reason `settings_differ`, or a blind row for it, and the other does not. In 72002477 the reason is true, and the truth's checker does not know of the rule. No count differs in those rows.

**Tried.** Leaving such seconds without a reference whenever a version had landed late mended none of the three. Whether the reference or the product is wrong there was not traced.

**Test.** `tests/known/test_seeds.py`.
