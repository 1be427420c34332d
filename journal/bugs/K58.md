# K58: Rankings by delay see a lossy path's spike up to 3 s late

State: no broken promise.

Found by the project's own runs. [live-reads](../live-reads.md) has the reason.

A ranking of flows leaves out provisional seconds within the loss wait, unless `state` is given. They are in it once final, well within the 10 s that is promised, and what it lists is worst first.

Ranking a dead probe's flows by their worst final part is what is promised. Each such row gives its own times, and `unavailable` names the sites. Their sum is not known until the probe's records come.
