# K88: The checker's excuses carry part of the gain

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. The checker's excuses carry part of the gain: with them undone, 3,000 mixes have 55 wrong and 110 short, not 4 and 68. `inconclusive` may still blame a healthy tap's site.

No fix has been tried since.
