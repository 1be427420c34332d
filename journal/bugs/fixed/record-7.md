# record-7: seconds in which both ends were over their budget passed for no traffic

State: fixed.

A model tester found it, on real processes, with two sites whose links were too thin for any sampling rate. Their path had final seconds with no row, and nothing named them.

**Cause.** A batch that is `over_budget` has no slices, not even the empty ones that say which paths are in use. With no slice at any stage, the matcher took the path for idle.

**Fix.** Such a batch says nothing about its paths, like a probe that is off ([history-4](history-4.md)), so its second gets a blind row.

A first attempt changed only `blindness_at_entry`. A lane with no slice never gets that far.

**Cost.** Idle paths of such a site get blind rows too.

**Test.** `Entry.AProbeThatShedEverythingDoesNotVouchForSilence`.
