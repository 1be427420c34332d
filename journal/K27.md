# K27: Two carriers with a second fault in a tap or clock give a few wrong mixes

State: open.

The project's own mixes found it: 1 to 6 in each fresh 2,000 at 0.5.0.

**Fixed.** A hand-off's late copies were taken for runs, since two carriers bring as many frames to the far stage. Each probe there is now counted by itself.
Two carriers' copies that left on either side of a slot's edge were not seen to have left together. The tests are `late-copies-on-one-of-two-carriers`
and `two-carriers-copies-straddle-a-slot` in `tests/system/mended_mixes`.

**Open.** In mix 6000001 no probe has a clock source, and twins 10 ms apart on two carriers pass for each other's copies. In 5000230 taps both trail and see each other's frames,
and the second habit is learned only from packets that each probe has once. Neither was tried.

**Tests.** `tests/known/mixes/k27-*`.
