# B8: With over three collectors, `apply` could forget a version that another shard needs

State: fixed before it was listed.

The list went by [K14](fixed/K14.md), which was out of date. `apply` asks a replica of every shard what it still needs, and forgets nothing if one is not heard.
One case was left, a probe that has not been heard since a restore. [warden-3](fixed/warden-3.md) mends it.

**Test.** `ManyVersions.AreKeptWhileAProbeOwesInputForThem`, on six collectors.
