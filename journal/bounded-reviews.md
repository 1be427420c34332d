# Reviews are read by key, and expire

**Problem.** With 1,000 probes, each of 8,058 writes first read up to 900 keys and 42 KB ([yardsticks](yardsticks.md)). A removed probe's key stayed for ever.

| Way | Outcome |
|---|---|
| Swap from memory, and read one key after each lost swap | Up to 64 requests through etcd's log for one round. Not built. |
| Read only the keys that are to be written | A collector would know no other tap's notices. After a loss of etcd it could close a blank review, and give a leaky tap's misses as loss. Not built. |
| **That, with 120 keys at most, and all keys every 10 s while it writes** | Kept. A failed read, or a known key that is missing, makes the next read a whole one. |

By these constants a busy collector reads all keys a hundredth as often. That was not measured at size.
A whole read also deletes the reviews of probes that left the network file a week ago, and an idle collector makes one each hour.
A day would be too soon: a removed probe's last seconds may still wait for another site.
