# What a restore may judge again, beside probes that lost their folders

After a restore, a second must not be judged again if it may have been final. A probe with its old folder shows how far it had sent. One without shows nothing, and may have gone on reporting alone.

| Rule | What it broke |
|---|---|
| Such a probe bars its lanes until the restore (0.7.0) | One dead edge cost 15 of 15 spooled `wan` seconds: [cooper-4](bugs/fixed/cooper-4.md). |
| It is left out, unless a second place lacks a mark or was retired | Retirements that nobody remembered changed 32 final rows: [tanner-1](bugs/fixed/tanner-1.md). |
| The same, on the word of any witness | A witness that was cut off first changed 33: [tanner-7](bugs/fixed/tanner-7.md). Two dead edges still cost `wan`. |
| **Each segment is barred by its own two ends** | Chosen. |

We first looked for a better witness. There is none: probes that were all cut off and then retired hold the same as probes whose cluster died at that moment.
Refusing `retire` until two probes have heard of it would leave a network with one live probe waiting for 6 hours.

So the rule asks what judging again can gain. A segment with an end that has no reports could only be unknown, and is just the one whose rows may have counted packets. It stays lost.
A segment with marks at both ends can have been final only if both were retired, and then its rows counted nothing. It is judged, if `wan` or `end_to_end` between two edges is such a segment. Otherwise the whole lane stays lost.

The agenda still bars whole seconds. The judge drops the rows of barred segments, and answers name them from the charter.
