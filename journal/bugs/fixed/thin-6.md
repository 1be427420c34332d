# thin-6: after `apply` lowered `link_mbps`, the next file came at the old rate

State: fixed.

A model tester found it: replies took 3.7% of the link in 100 ms.

**Cause and fix.** As [thin-7](thin-7.md). The file that lowers the rate still comes at the old one, which is in force until then.

**Test.** `UplinkTest.RepliesFollowAShareThatTheNetworkFileHasLowered`.
