# paper-7: A busy spell let a thin, jittery path's variation read as 0 and `met`

State: fixed.

A model tester found it, after [office-4](office-4.md) was called fixed. That fix went by the mean number of samples a second.

**Fix.** The spread of delays also bounds the range if the path had over one second with no sample for each 500 samples. The cost is office-4's, on more paths.

**Test.** `Variation.NorDoesABusySpellShowItForTheThinTime`.
