# The build and CI: compile neighbours together, and overlap what waits

## Problem

At d6d16959 `sojourn` took 78 CPU-minutes to build, and everything 117. CI took 40 minutes on 32 cores. A file that
only included `match/input/window.h` took 4.8 s, against an average of 7.6 s in `match`. So most of the time went into
the same headers and templates, once for each of 597 files.

## The build

| Option | CPU-seconds before | After | Kept |
|---|---|---|---|
| Precompiled standard and Boost headers, 16 files | 164 | 145 | No. It saves parsing, but not instantiating or optimizing. |
| No debug data, 8 files | 87 | 80 | No |
| All `match` in units of up to 24 files | 992 | 323 | No. One edit then costs up to 80 s. |
| Units of about 13 files, all of `sojourn` | 4,680 | 1,372 | Yes |
| Units of about 8 files, tests and benchmarks | 2,340 | 710 | Yes |

The last two rows are of one build, on a machine that was busy. Afterwards four units were cut again.

CMake's own `UNITY_BUILD` was not tried, for two reasons. It fills units by count, so one new file shifts every later
unit: each then misses the cache, and names clash in code that nobody touched. It also includes by absolute path, so two
checkouts share nothing in ccache. A hash of the name would keep membership fixed, but would scatter each folder over all
units. So each module lists the paths at which a unit starts. The first cuts came from a small search that weighed a
unit's size against the names that would clash in it.

I expected about 100 clashes. There were about 50, and 15 of them were the commands' `Options`.

**Costs.**

- An edit rebuilds 15 to 55 s of code, where it was about 8. `SOJOURN_ALONE` brings the old time back for chosen files.
- The largest unit takes 1.6 GB, or 2.2 GB under ASan. `api` first had one of 2.0 GB, with all its Beast code, and was cut.
  A ninja pool holds the jobs to the memory. Two fit in 4 GiB by these figures; no such machine was tried.
- A file-local name can hide an outer one, or join its overloads, in a later file of the unit. If the types fit, no compiler
  says so. A search for local names that a header also declares gave 15 candidates. Five did not compile, two more were
  renamed, and the rest were harmless. Nothing checks this for new code but the tests.
- Macros leak too. `XXH_INLINE_ALL` in one file made the next file's call of the library's hash undefined, with only a
  warning. `<linux/tcp.h>` and `<netinet/tcp.h>` cannot meet. A cut keeps each pair apart.
- Inlining changes. `bench/counts` stayed within its tenth, with no new record.

## Lint

clang-tidy took 18 s a file, or about 255 CPU-minutes. It now checks units, with `.cpp` files counted as headers. A planted
file with 14 kinds of finding gave the same ones in a unit as alone, but for `misc-unused-alias-decls`. That check and
`misc-unused-using-decls` look only at the named file, so they still run on each file.

That second pass could skip files with no `using`. It does not, since it is now the only proof that each file includes
what it needs. Without it, a new cut or `SOJOURN_ALONE` would fail at random. `results`, 55 files, takes 510 CPU-seconds
for both passes, which makes about 130 CPU-minutes for everything. A second run of it takes 2 s.

## CI

The Python tests ran 8 at a time, and kept about 5 cores busy. Now 21 run at once, the slowest first. xdist's default
hands each worker a long run of neighbours, which would give all the slow tests to the first. `loadgroup` hands them out
singly. Tests that share a fixture form one group, or each worker would start that cluster again.

The sanitizers' builds and lint run beside them under `SCHED_IDLE`, which yields to any waking test. They run one after
another, since 96 compilers could take more memory than there is. The sanitizers' tests do not run so: some have real
timers, and could starve.

I expected to need a long list of tests that fail on a busy machine. 295 tests of live clusters, real interfaces and the
console ran 8 at a time at a load of 50 to 85 on 32 cores, and all passed. So only three are marked `deadline`: those that
hold every second to 10 s through a fault.

The first whole run that passed took 28 minutes, on a machine that other work shared, and with part of its builds and lint cached. So the goal of 20 is missed.
`make test` took 10 minutes. The cluster's unit tests and the simulation under ASan come last and take longest, at 6 to over 14 minutes a part, and leave most cores idle. More parts would shorten that.
