# K91: The checker owes no fate to twins, or to packets near a blind or stepping tap, and each stray excuses a loss

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. The checker owes no fate to twins, or to packets near a blind or stepping tap, and each stray excuses a loss. With loose clocks a false and a missed loss can cancel.

No fix has been tried since.
