# K14: late input was dropped after 64 versions of the network file

State: fixed. A probe's crash still loses what it had not spooled, which no fix can keep.

Found by the project's own reading. K14 has three parts.

**Versions.** The 65th `apply` forgot the oldest version even while its seconds waited for a probe. A version is now kept until its seconds are final, up to 256 versions and the charter's size. The test is
`ManyVersions.AreKeptWhileAProbeOwesInputForThem`.

**A crash.** Packets are in memory until their batch is sealed and synced. Up to 1.5 s is then unknown, with a true reason, and none of it was acknowledged.

**A spool that takes no writes** holds 64 MiB in memory. What becomes of the rest is in [docs/probe.md](../../../docs/probe.md).
