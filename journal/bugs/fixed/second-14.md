# second-14: after a drill, a rebuild of etcd shut the real cluster out of its backup folder

State: fixed.

A model tester found it, on real processes.

**Cause.** The folder was taken back only by a cluster whose last `recover` was older than the drill's, even one that had lost nothing.

**Fix.** It is enough that the folder has written off what the cluster holds, and the cluster nothing that the folder does.

**Test.** `Backup.TheOriginalTakesItsFolderBackAfterItHasRebuiltEtcd`.
