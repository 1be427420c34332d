# B32: seeds of `routes` with a wrong row

State: partly fixed.

Models found them with the simulation.

| Seeds | Cause | State |
|---|---|---|
| 131000539, 131000597, 530000082 | Behind a firewall that renumbers, `wan` paired a packet with its arrival and kept no ruling. The legs' window is a slot longer, and left it unpaired. With neither a ruling nor an arrival, it was in no first leg. | Fixed: with no ruling, an arrival that has its core shows it delivered (`arrived_translated`). Asking instead that the window had paired some packet missed the third seed. The test is in `test_hub_blame.py`. |
| 236, 7019, 131000148 (B78) | Packets behind such a firewall were unknown on legs | They pass now. Which of the changes at hubs did that was not traced. |
| 131000147, 387, 459, 488 | One side of a hub is down, and the source too. Sightings are `repeats` of both steps, as in B36. Some roles were guessed, and `wan` left a group's copies out. | Fixed by [the gates](../unicast-gates.md). The checker accepts true repeats. |
| 530000167 | One packet is lost in a transit as its group is about to move there. | Fixed by the search of ways |
| 530000233 | A served leg has delays 29 µs from those that the saved batches give, within a bound of 18 ms. Not traced. | Open |
| 131000396 | A group moves to a hub, as in [B35](B35.md) | Open |
| 131000066 | A leg has a twin delivered that was lost, while the source misses half its packets. The hub saw its missed twin before it left. | Fixed. Five packets of the seed stay undecided. |

The open ones are in `tests/known/test_seeds.py`. 300 mixes with a firewall or NAT through `analyze` did not show the first cause.

**Fresh seeds.** Of 1,000 from 550000000, 26 fail. Two have false loss in the transit of a hub that turns packets round (526, 909), one has a served row that differs from the saved batches' (244), and 13 have another wrong row. The other ten only leave packets or losses unknown. None is traced. Of 2,000 random networks from 2500000, two count too many packets on a carrier at a move, and none has false loss.
