# probes-9: probes never learned a collector's new address

State: fixed.

Found by two model testers, also as operator-15. Once every collector had moved, no probe reached one.

**Cause.** The addresses in the probe's own file were taken as given, and given ones win.

**Fix.** Only `--collector` wins. Where the file and the cluster differ, the probe tries both and keeps one connection. Letting the cluster win outright would strand a probe behind NAT, and one whose file was edited
after the whole cluster moved. Directories with the same network file are now ordered by the charter's version, so a collector that lags cannot bring back an old address.

**Cost.** The saved directory has a new version. Each change of the charter sends probes a directory, of about 100 bytes ([settings-10](settings-10.md)).

**Test.** `OrdersTest.ANewAddressOfACollectorIsUsedUnlessOneIsGiven`.
