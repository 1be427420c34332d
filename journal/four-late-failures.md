# Two slow finds, two mixes and a seed

The finds disks-1 and outlets-1 each failed once, on a crowded machine. The first guesses were the crowd, a regression, and the merging of the rig's copies. All three were wrong: run again, both held on d6d16959 and on main, and both turned out to fail by chance.

## outlets-1

The alert cleared 306 s after the tap went dark, which is when the 5-minute window has drained to its last scrape. The leg loses one packet in 200, so that remnant may have 20 deliveries and no loss, and `path:sojourn_mended:bool` took it for a mended path. `path:sojourn_held_up:bool` guards against just such a remnant, but only while results are late or a probe is down. A blind tap makes nothing late.

It now also holds a path whose counters stand still while a probe at either end or at its hub is in trouble. Two new cases in `rules_test.yml`, for a hub and for a source, fail with the old rules and pass with the new. A remnant can no longer raise a new alert there either.

## disks-1

Nothing was lost: the hub's leg had 2,179 lost and 1 unknown, for 2,180 lost. The traffic is a function of the starting second, which was found by searching for the run's count of 35,263 packets. The same traffic then held in a replayed cluster and in `analyze`.

What remained was the deployment's random secret. With 2 of 52 secrets, `analyze` calls one packet of the outage `packets_rewritten` at the hub. d6d16959 and main do the same with both. The mark comes from `doubt_steps_off_the_lane`, which found a trace like the packet's. The hub sends 3,000 packets a second of its own, and a core has 32 bits, so a chance match is the likely source.

**Not mended.** Ignoring a flow's only trace would turn the first packet of a real rewrite into false loss, which is worse than one unknown. Longer traces would cost every link. Asking `wan`, which found the packet lost, is the thing to try next. The find keeps its demand, so it still fails by that chance, and now prints the reasons. `tests/known/test_chance_traces.py` fixes the secret and fails every time.

## Mix 956502205

Nothing was counted twice. A site's free clock stepped by 1.5 s before it shared any packet, and its early rows said `time_error_ms: 1501`. They held packets from a little further off than that. The placement's own leeway is not stated when it is under 250 ms, and so was also left out of errors that are stated. It is now added to them. Wrong rows went from 87 to 0, with the same packets decided.

## Mix 1091000065

A tap that doubles frames, and says that it drops some, kept only one frame of a packet. The delay was timed from that frame, and came out 53 µs short with a bound of 51.6. Nothing says which frame is left, so such a packet is now delivered with no delay. Wrong rows went from 2 to 0, and the share of timed packets from 97.5% to 96.9%. Only a near tap with declared drops and a habit of copies is affected.

## Seed 211

The simulation was at fault. A second collector joined a lone one, and was "settled" while it held no shard. The nemesis took the cluster for whole at 11.226 s, before the first move at 11.343 s, and then put back an old disk of the only replica. That is outside the fault model. The nemesis now also waits until no shard has a lone replica.
