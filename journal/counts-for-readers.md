# The matcher counts what readers had to infer

## Unseen packets

Readers compared `egress` with `wan` to find packets that passed no hand-off, and could not tell a tunnel from a restart ([false-unseen](bugs/fixed/false-unseen.md)).
The matcher knows each packet's sightings and each tap's health, so rows of `egress` now have `unseen`, and `missed` for a hand-off that could not report.

Counting every packet that no hand-off has would be wrong: behind a NAT or a tunnel between the sites' own addresses, `wan` has them under other bytes. So the hand-offs' unpaired samples are set against the edges'.
Where those are too few to differ beyond chance, the counts of all packets decide. A watch's flow inside such a tunnel is then not counted, so [its line infers it](bugs/B142.md).
Rows of earlier releases lack the counts, so `WanSight` keeps the inference for them alone.

## Fragments

No probe said how many IP packets a whole datagram was. A record now has the number, in the shape's stretches, which costs a bit for a slice with no fragments.
A list in the evidence would have cost 5 bytes a datagram, and needed its own shedding. A torn datagram's arrived fragments narrow the loss, unless the far tap sees datagrams in more pieces than the near one.
Fragments that pass after the slot's end, or by another hand-off, are not counted.

## A second that shedding emptied

The checker's `missing_row` under shedding was the product's fault. If no sample of a second was left, it had no row, and the path looked idle.
Three sites with links of 20 Mb/s and 20,000 packets a second at 1 in 1 gave 1,206, 1,215 and 1,498 missing rows, and now none. The row has `sent` 0 and the sparser `one_in`.

The checker's other alarm was its own. It said `final_changed` of rows in directions that it had given up reading, and now says only that it did not read them.
