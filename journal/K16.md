# K16: Some fresh mixes have a wrong row

State: open.

The project's own runs found it: 34 of 30,000 at 0.5.0. The checker has since lost excuses ([K89](K89.md), [K91](K91.md)), and the mixes have grown harder ([K87](K87.md)).

| Mixes | Before | After [trailing-copies](trailing-copies.md) and the fixes beside it |
|---|---|---|
| 3,000 from 6000000, `--three-faults --no-background` | 3 wrong and 60 short, by the old checker | 4 and 79, by the new one |
| 600 from 5000000, the same with a tap's late copies added | 138 and 181 | 5 and 71 |
| 2,500 from 8000000, in full | Not run | 41 and 140 |

The fourth of the 3,000 is a moved subnet that used to be excused ([K21](K21.md)). Of their 20 newly short ones, 16 have copies in `sent` ([K26](K26.md)), and 4 hide a loss or two.

Of the 41, 26 have only an untrue reason, which in those looked at was `inconclusive` beside a VPN ([background](background.md)). 11 have false loss,
most of them beside a leaky tap ([K17](K17.md), [K18](K18.md)). Three have a delay outside its bound ([K39](K39.md)), and two false duplicates. Two of the 41 have been fixed since ([K27](K27.md)).

**Traced, and not fixed.** In 8001217 a site's only samples are one pair of twins, so nothing shows that its tap repeats.
In 7712496 a twin that took 12 s is taken for its sibling's copy.

**Tests.** `tests/known/mixes/k16-*`.
