# clients-6: the stream passed over expired rows without a word

State: fixed.

Found by a model tester. The note of an answer with no rows was overwritten by the next. A reader now keeps what was named as its place moved, until a page has carried it.

Test: `Routes.TheStreamNamesWhatItPassedOverThoughThePageHasNoRows`.
