# Large files, careless readers and unwelcome probes

## Network files that etcd cannot take

**Problem.** The charter was one etcd value of at most 1 MiB. With 100,000 prefixes the third `apply` failed for good, since zstd's usual
window is shorter than such a file and each version was compressed afresh. With 200,000 the cluster never formed.

| Option | Verdict |
|---|---|
| A long window | Needed, and not enough: one file of 4 MiB can compress to 2. |
| Have `check` refuse what does not compress to 1 MiB | A limit that no user could predict |
| Keep only a hash in etcd, and the text on the collectors | A collector with an empty disk could no longer start from etcd alone. |
| Parts under their own keys, written before the swap that names them | **Chosen**, with the long window |

A write that timed out may land at any later time. Parts named by writer and version could thus be overwritten between a retry's writes and
its swap, so they are named by the charter's hash. A small charter is stored as before.

## Readers

**Problem.** 200 rankings whose clients had left blocked the API, and 300 unread streams filled a collector's memory.

Queued queries were already dropped once their reader had gone, but nothing reads a socket while its answer is worked out, so none was ever
seen to go. The listener now asks the kernel when a query's turn comes. A client that only shut its sending side looks the same, so a query
that starts within 250 ms runs regardless. Long rankings have a queue of their own.

We first blamed the memory on unsent answers, which had a limit. A query's turn ended before its rows were rendered, so answers piled up
between the two. It now lasts until they are, and a queue counts rows as well as queries.

| Reference load, 8-core collectors 70 ms apart, one run each | 0.3.0 | With those changes |
|---|---|---|
| A small query for flows, just after 200 rankings were abandoned | 16.1 s | 0.43 s |
| Peak memory with 300 unread streams of flows, from about 600 MiB | 8,883 MiB | 1,763 MiB |

That was still more than the limits add up to. A stream's page took a block from each of 48 shards before it looked at its own size, so it
could be many times its limit. It now ends with the block that fills it, and the shard that is furthest behind goes first.

The limit on unsent answers still had two faults. It dropped the reader who had *begun* first, which is the slow one who does read. And it made
room at once, so the collector rendered all 300 pages only to throw them away, while other readers waited.

| Option | Verdict |
|---|---|
| Only lower the limit | More honest readers are cut off, and the wasted work stays |
| Always serve short pages | Every export pays for a rare fault, and a ranking has no pages |
| Render as the socket drains | The rows would be held in place of their text, and they are no smaller |
| **Make nothing large while 48 MiB is unsent, and drop only those who take nothing for 3 s** | Chosen. Pages go on meanwhile, at 200 rows. |

A socket takes megabytes before it blocks, which hides progress and is memory too, so it is now given 128 KiB ahead.

One collector under `demo --scenario reference --sites 6 --fraction 0.25` (39,000 flow rows a second), on a busy machine, one run each.
300 connections ask for 50,000 flow rows each and read nothing for 20 s. One reader takes a 12.7 MB page at about 1 MB/s, and another asks for 100 rows each second.

| Unread | Peak before | After | The slow reader before | After | The small query before | After |
|---|---|---|---|---|---|---|
| Streams | 552 MiB from 131 | 267 from 126 | Cut off | Whole | 20 s | Under 0.1 s |
| Pages | 554 from 140 | 239 from 133 | Cut off | Whole | 20 s | Under 0.1 s |
| Rankings | 627 from 159 | 306 from 142 | Cut off | Whole | 21 s | Under 0.1 s |

With three collectors the peaks after were 247, 292 and 313 MiB. The changes were not measured apart. A large ranking or a new stream of flows still waits behind those that are never read, about 3 s for every
48 MiB, and may time out. A request with a cursor shows that its reader reads, and goes ahead of them.

## Replaced keys

**Problem.** A probe's old key went on working after it was replaced.

| Option | Verdict |
|---|---|
| An X.509 revocation list | It names certificates. Every renewal makes another for the same key, and old folders kept no record of them. |
| A list of the keys that are allowed | A new key would be refused until every collector had the list. |
| The cluster remembers the newest key that it has seen | It needs a signed order among keys, and shuts out nothing until the new key connects. |
| A list of the keys that each holder has had, in every bundle | **Chosen.** The documented steps already copy the bundles. |

## Removed probes

Closing a removed probe's connection at once would lose its last seconds, and any backlog. So it may deliver what it captured while it was
listed, and nothing later. It gets no directory, and its pings no longer count as a sign of life, or it could keep those seconds waiting.
