# margin-1: an etcd member with a stalled disk counts as spare

State: fixed.

This is the script of [B144](B144.md), which has the cause and the fix.
