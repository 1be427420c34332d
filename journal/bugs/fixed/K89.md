# K89: Excuses wider than their second truths

State: fixed.

Recorded from the project's own runs and reading, up to 0.5.0.

| Excuse | Now |
|---|---|
| A leak with no telltale within 1 s | Only if none has reached the next tap by the end of the loss wait |
| A moved subnet with no answer | Gone, since its new home's taps see the packets |
| The WAN's copies in `sent` | Only bytes that no source tap saw, and rewritten pings |
| A tap's rare copies in `sent` | Only while the tap makes them, and streams count in the lane's rate |

What then fails is a bug: [K17](K17.md), [K21](../K21.md) and [K26](K26.md).

**Tests.** `tests/known/mixes/k17-false-loss-3102209.toml`, which passed the old checker, and `k26-copies-in-sent-5000115.toml`.
