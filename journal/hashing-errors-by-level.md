# Changing the hash of ICMP errors without blinding an upgrade

## The problem

[rates-1](bugs/rates-1.md) needed another core for ICMP errors. Until then any change of the hash changed the fingerprint, and no packet between two probes with different fingerprints is ever lost.
A site that stays on 0.7.0 for a week would have had no loss in that week, for the sake of its ICMP errors.

## Options

All but the last were only argued.

| Option | Why not, or why |
|---|---|
| A new `profile_version` | Hides all loss between old and new probes, and in the seconds around the raise |
| Changing the hash, and not the fingerprint | Errors between old and new probes are lost, with no NAT at all |
| A flag in the batch's header | Needs a new version of a hot format, for one bit |
| A mark in the fingerprint's first 24 bits, which the matcher leaves out of comparisons | Taken. Only a missing ICMP packet between probes at different levels is unknown. A collector of 0.7.0 that met the mark would see other settings, which is safe. |

Fingerprints are now compared in 40 bits. One of level 1 bears the mark by chance once in 16 million network files.

## What was left alone

TCP's IP ID ([cases-2](bugs/cases-2.md)), UDP's ([B135](bugs/fixed/B135.md)) and an echo's ID ([cases-7](bugs/fixed/cases-7.md)) stay as they were. Each is a choice between two kinds of traffic, and the other choice gives wrong rows for the other kind.
