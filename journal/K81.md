# K81: 10 s, streams

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. 10 s, streams: rows wait a minute for a tap with no first frame, up to a minute for an hour after a writer's stall, and up to 70 s for a pcapng writer's statistics.

It is the other side of [K12](K12.md): until a frame comes, a late writer looks like a tap with none. Giving up after 6 s would keep the 10 s, and throw those frames away. Waiting was kept. No fix was tried.
