# Where the documents promised less than the brief, or disagreed

A model reviewer listed 28 places in the documents of 0.5.0. Each was checked against the text of 0.6.0 and the state of its bugs.
A promise that had been narrowed stands in full again, and points to the README's known issues while something breaks it.
What a promise cannot do without is listed once, in [promises.md](../docs/promises.md#the-main-promises).

## Less than the brief

| | Promise | Outcome |
|---|---|---|
| 1 | Final within 10 s | Put back: promises.md no longer excepts blackouts, overload or full disks. Misses are known issues ([K75](bugs/K75.md) to [K81](bugs/K81.md)). It rests on the default loss wait. |
| 2 | No false loss | Put back. Cases with a second truth, and an untapped way in, stay as limits. The rest are known issues ([K17](bugs/fixed/K17.md), [K18](bugs/fixed/K18.md), [K19](bugs/fixed/K19.md), [K21](bugs/K21.md), [K34](bugs/K34.md)). |
| 3 | Each packet once | Put back. Twins with a second truth stay as limits, and late or doubtful copies are known issues ([K25](bugs/K25.md), [K26](bugs/fixed/K26.md)). |
| 4 | Any single crash | Stands. It rests on a second collector and honest syncs. The seed that left batches waited for is no longer among the known failures. |
| 5 | 6 hours on disk | Stands. It rests on a disk that takes writes. What a crash loses had not yet been spooled, and is unknown time. |
| 6 | Final never changes | Put back, also for `recover` after etcd is lost, which [K4](bugs/K4.md) still breaks. Rows with no copy left are named as lost. 0.3.0 did not store the weights of its roll-ups (K55). |
| 7 | Late data delays | Stands until the probe is retired or 6 hours have passed, which is now said beside the promise. A stream's first stall has a second truth ([K12](bugs/K12.md)). Input older than the last 256 versions of the network file stays a stated limit. |
| 8 | Every delay has a bound | Stands. The unseen errors have second truths ([K101](bugs/K101.md), K103), and where there is no bound there is no figure. |
| 9 | 1% of the link | Put back. Unpaced copies between collectors are a known issue ([K83](bugs/K83.md)), not a design. It rests on `link_mbps`. |
| 10 | Memory | The remarks that it is missed are gone from the list of promises. It is a known issue ([K82](bugs/K82.md)). |
| 11 | Each flow | Unchanged. Sampling is the brief's own method, and a hash of bytes cannot follow a packet whose bytes change. |

## Contradictions

| | Subject | Outcome |
|---|---|---|
| 1 | 10 s | Both pages state it in full and point to the known issues. |
| 2 | Rewriting, twins and moved subnets "never" read as loss | The promise stays, and its table points to the known issues. |
| 3 | Faults cost no right answer | The promise stays. The simulation's known failures are called bugs. |
| 4 | A loss is never taken back | The product was mended ([K53](bugs/fixed/K53.md)), and the exception is gone. |
| 5 | Undelivered packets are pending | Text: an outage of etcd is the exception. |
| 6 | Live seconds go first | The product was mended ([K63](bugs/fixed/K63.md)). A disk that is full of input which lanes do wait for still refuses live input, as the limits say. |
| 7 | Only dependent rows wait | Text: that is so for a missing probe. One that is a few seconds behind delays its lanes by as much. The product is unchanged. |
| 8 | A caught tap is doubted on all lanes | Put back, without "if its site has two stages". [K17](bugs/fixed/K17.md) breaks it. |
| 9 | 99% and 99.9% | Text: the promise covers all healthy taps, and "owed" is only what the checker can prove ([K91](bugs/fixed/K91.md)). |
| 10 | Growth | The manual's limits of 1,024 sites and 4,096 probes stand. It claims no growth for this release: 25 M records/s was last tried on 0.2.0, and 5,000 probes never. |
| 11 | What etcd alone knows | Text: `recover` rebuilds etcd from the collectors' disks, so only while those are there. |
| 12 | Collectors' clocks | Text: 50 ms, said in clocks.md. Deploying points there. |
| 13 | How long input stays | Text: about 20 s. The 30 s are what `plan` allows for. |
| 14 | 2.4 s and 10 bytes | The README names their load. The bytes of a small probe are an open bug ([K84](bugs/K84.md)). |
| 15 | `analyze` and a cluster | Text: the rows are the same, but only `analyze` places captures whose clocks disagree. |
| 16 | A replaced key and etcd | The product was mended ([K70](bugs/fixed/K70.md)), and the exception is gone. |
| 17 | When a file is read | The manual is right: once settings come, or after 5 s. The other sentence is 0.3.0's changelog. |

## Contradictions in 0.7.0

A model listed 20. Where a promise and a measurement disagreed, the promise stands, and the miss is a bug among the known issues.

| | Subject | Outcome |
|---|---|---|
| 1 | Probes a site | Text: 128, as in the code. |
| 2, 9 | The 10 s when a collector or zone is lost | Mended for a collector ([B103](bugs/B103.md)). For a zone at the backbone's load, and two seeds, it is a known issue. |
| 3 | Live in 5 s, and the backlog in 60 s | A known issue ([B102](bugs/B102.md)). |
| 4 | The memory budget | A known issue. Deploying points to the page that names the exceptions. |
| 5 | Replays within 30 s or 5 s | Both hold, and cluster.md says what each is for. |
| 6, 11 | What never reads as loss | The promise stays, and the cases that are left are limits or known issues. The changelog of 0.7.0 is not rewritten. |
| 7 | `analyze` and a cluster | Text: analyze.md names both exceptions. The first is a bug (B157, [B19](bugs/B19.md)). |
| 8 | A busy trio | Text: other trios wait only for its late scouts. |
| 10 | The worst 100 ms | A known issue, whose worst figure is a seed's 1.08%. |
| 12 | Legs and `wan` | Mended ([chaos-5](bugs/fixed/chaos-5.md)). |
| 13, 15, 16 | The outside description of the interface | It is not part of the project. The manual describes the product. |
| 14 | False matches | No conflict: selection.md bounds a fixed rate with no NAT, and nat.md all the rest. |
| 17 | Where a leaking tap is doubted | Text: the evidence decides, and a table says which. |
| 18 | Repeated incidents | The two pages counted different things. The figure stands in incidents.md. |
| 19 | Versions of the network file | No conflict: 64 are kept for judging, and proofs remember older ones. |
| 20 | Faults only delay results | Sampling less is no wrong answer, and rows state their rate. That it happens when sites return is a known issue ([B102](bugs/B102.md)). |
