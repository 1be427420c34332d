# rates-2: shedding under a fixed rate hid a whole UDP stream

State: fixed.

Found by a model tester. A path that lost 10.1% had no loss and no reason, and its report said `met`.

**Cause.** Shedding goes by the core, which such a stream's datagrams share. Only `auto` listed shared cores, and only under `auto` did a row own up to too few samples.

**Fix.** A batch that is shed or thinned under a fixed rate lists its shared cores too, and sheds them by their IP IDs. The check for too few samples applies at any rate that was thinned.

**Cost.** 4 bytes for each listed core. The format is unchanged.

**Test.** `OverBudget.AStreamWithOneCoreKeepsAnEvenShare` and `Shortfall.UnderAFixedRateARowSaysWhenSheddingLeftOutMoreThanItsShare`. Tests through `analyze` passed without the fix, so they were dropped.
