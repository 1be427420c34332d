# core-3: the stream passed over expired rows without a word

State: fixed.

Found by a model tester. It is [clients-6](clients-6.md).

Test: `Routes.TheStreamNamesWhatItPassedOverThoughThePageHasNoRows`.
