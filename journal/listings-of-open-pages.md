# The listings of open pages

**Problem.** A collector took 600 MiB at 400 sites of one probe. A heap profile of `many.py 200 40 2`, after about 20 s, had 182 MB:

| Holder | MB | Grows with |
|---|---|---|
| The matcher's blocks, of 384 bytes each | 50 | Lanes that have traffic |
| Recent labels and headers | 23 | Probes |
| Listings of open pages | 22 | Directions that have traffic, and the page's age |
| Groups | 17 | Lanes that have traffic |

A page stays open for 256 blocks, so its listings go on growing long after so short a run. No budget covers them.

We built a page that keeps the newest 1 MiB, and makes older listings again from their blocks. A block that is eight times as large as its listings keeps them, since it is dear to read.
Writing listings into the page would spare the reading, but changes a stored format. It was not built.

Neither the memory saved in a long run nor the cost to queries and sealing has been measured, so **it is not in the product**.
