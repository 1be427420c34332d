# Proving a report after the network file has changed

## The problem

`verify` asked the cluster to make the report again, and the cluster judges by its newest network file. So an edited threshold, window or watch made a
true report fail, and so did 64 later versions of any kind. A claim can take 136 days.

## Options

These were settled by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| The report carries its terms, and `verify` sends them | They include every site and probe, which no GET request can hold, and a watch's addresses, which a carrier should not see |
| `verify` tries each kept version | A month's report for each try, and still only 64 versions |
| Keep versions whole for 185 days | Every collector holds each one parsed, and the charter's size limits would drop them anyway |
| **The report names its version, and the charter keeps differences** | Chosen. The charter is already copied and backed up. |

A version is named by its number and not by its time, since one that was withdrawn shares its time with its successor.
Each difference also notes the oldest version that was kept beside it, so the whole history of that moment comes back. It is parsed only when asked for.

Two small edits, at either end of a 700 kB file of random letters, take under 150 bytes, which a test holds. The cap is 1 MiB.
A tool that rewrites a file of megabytes in a new order each time would use that up in a few versions.

## A watch that changes its flows

A report cut the watch at the second of the change while seconds were kept, and at the minutes around it afterwards. So a report from the first day could not be made again.

| Option | Verdict |
|---|---|
| Keep a pool for each side of that second | A new stored format, for one minute |
| Count the new flows from the next minute, whatever `apply` said | Reports would disagree with the rows and the file's own date |
| Always read a period of whole minutes by the minute | Kept. Alone, it would make the minute of each change unknown from the start. |
| Put such a change in force on a whole minute | Kept. No minute then has two definitions. `apply` takes up to 59 s longer, so only a watch with an `[[sla]]` waits. |

At first only live clusters waited for the minute. A system test on replayed captures then lost a `breached` line, so replays wait too, in their own time.

A minute is still unknown where the watch got its `[[sla]]` after the change, came back with other flows after being removed, or was changed under an earlier release.
