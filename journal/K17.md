# K17: False loss when a tap leaks and only another lane shows it

State: open.

The project's own mixes found it.

**Mended in part.** Hop samples were not compared if a probe's axis error was over 100 ms, and a probe with no clock source states 250 ms. They are now looked for
three slots to either side. That mends mixes 7703862 and 7711295 (`OtherTraffic.ShowsALeakAtATapWithNoClockSourceToo`), and takes 7706744 from 22 wrong rows to 2.

**Open.** A site with one stage has no hop samples to compare, so only a third site's records show the leak: mixes 1017783, 1025221 and 7712412.
Reading them would let that site's outage delay this lane ([caught-taps](caught-taps.md)). In 3102070 rewriting within the site drowns the misses, and in 7707665 the leak takes
one packet in its first 10 ms.

**Failed attempt.** Letting misses in flows that both stages list count beside rewriting, however few the suspected samples, mended none of five such mixes.
An exact count of each tap's outbound packets in the header might, at a site with two stages. It was not built.
