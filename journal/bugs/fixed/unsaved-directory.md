# unsaved-directory: a probe never tried again to save a directory

State: fixed.

A model tester read it in the code. After one failed write, a restart out of reach took up the older network file.

**Fix.** The write is tried again every 5 s.

The tester also read that a lagging collector can take a restarted probe back to an older file. That is left: each batch names its version, so it costs a moment of unknown,
and a folder that remembered the newest could never join a new cluster.

**Test.** `OrdersTest.ADirectoryThatFailedToSaveIsSavedLater`.
