# stream-passes-hole: a follower that was up to date was not told of a hole

State: fixed.

**Cause.** The stream named a hole only when its cursor stepped over a lost height. A follower that had every lost block stepped over none, yet `recover` had also closed later seconds with no rows.

**Fix.** Passing the block that records a write-off names its seconds.

**Test.** `WrittenOffHead.IsNamedOnceToAFollowerWhoHadEveryLostBlock`.
