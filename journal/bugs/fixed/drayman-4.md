# drayman-4: during an upgrade, a report mixes both releases' rules, and can never be proved

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. It takes over three collectors, a maintenance window at a hub, and a report that is made while some collectors are on 0.7.0.
- **Promise:** P269, P238, and formats/levels.md, by which a query's option is sent only while the level in force has it.
- **Shows:** the upgraded c1 gives Red a final `breached` for an outage in the window, with `outage_minutes` 0. 0.7.0 gives `breached` with 0.67, and this release `met`. Once all are upgraded, `verify` refuses it by both sets of rules.
- **Cause:** the fix of [hubs-6](hubs-6.md) sends exclusions as `probe/segment` at level 1 too. A replica on 0.7.0 silently ignores them, while the asking collector leaves the window out of the outages, and out of the shards that upgraded replicas read.

**Test.** `tests/finds/upgrades/report_during_an_upgrade.py`, which needs `$RELEASE_0_7`.

**Fix.** A query with such an exclusion goes only to replicas whose release has level 2. If a shard has none, the report names it as out of reach, and `report` exits 1.

**Rejected.** Making the report by 0.7.0's rules until the raise: those give the wrong `breached`.

**Cost.** With over three collectors, such a report is incomplete until each shard has an upgraded replica. The script now accepts a report that says so, has no final line and exits 1, and then demands the whole one after the upgrade.
