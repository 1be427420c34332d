# settings-1: a renamed site's rows vanished 64 versions later

State: fixed.

Found by a model tester. Only shards with a lane in the kept network files were asked.

Fix: every shard with a head is asked. The stream takes a forgotten name for a period that old. The new name is no longer linked to the old one by then, so an empty answer for such a period says that.

Test: `Silences.RowsOutlastTheVersionsOfTheNetworkFileThatHadTheirSite`.
