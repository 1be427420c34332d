# Parts that are sick and not dead

A model tester made parts slow, or dropped only their large packets. Each went on answering, so nothing took its place.
Figures are one run each of the scripts in `tests/finds/stress`, on a busy machine.

| Fault | Before | Now |
|---|---|---|
| stress-1: etcd's leader loses packets of over 1,400 bytes | Nothing turned final for the 45 s | 6 s late at worst |
| stress-7: each sync of etcd's leader takes 600 ms | 9.5 to 10.8 s, unnamed, by the tester's report | Named after 4 s. 3 s late from 10 s on. |
| stress-3: each sync of a collector takes 600 ms | No problem, and one collector to spare | Named, and no spare, after 4.5 s |
| stress-4: a probe loses packets of over 1,400 bytes | 63 s late after 60 s, and often `ok` | 3 s late, with a warning |

## etcd's leader

Collectors cannot move the leadership: only the leader takes that order, and they may not reach it. So the process that
attends each member times a write through it while it leads.

- A slow write alone does not say whose fault it is. The attendant then syncs a file of its own, and hands over only if
  that is slow too. Otherwise one slow follower would send the leadership round.
- etcd hands over only to a follower that has the whole log, which a wrong MTU prevents. So a leader whose writes fail is
  stopped for 1.8 s, and the others elect another. Killing it was not tried: back within a second with the longest log, it
  could win again.
- Two versions did nothing. Both waited for the member to say that it still led. But the script also drops large packets
  on loopback, where etcd's JSON gateway has one connection to etcd itself, so every question hung. A member that last
  led and no longer answers now counts as stuck.

## A collector's disk

Its writes are timed off the loop, since a busy loop would otherwise pass for a slow disk, and shards would move under
overload. Time in slow writes is a debt that is slowly forgiven, so one stall names nothing and a disk that is slow by fits
stays named. It still takes copies, since a slow third copy is better than none.

## A probe's large packets

Naming it would have met the find, but the samples would have stayed in the spool. So the probe shrinks its segments.

- Shrinking after any stall was rejected, since every cut would then cost a thin link more headers. It takes two fresh
  connections that shook hands and delivered next to nothing.
- The first version counted TCP's resends, and never fired: a packet that the machine's own filter drops is not counted.
  It now goes by the time since the last acknowledgement.
- The kernel joins small segments into one large packet until after that filter. So each is written by itself.
