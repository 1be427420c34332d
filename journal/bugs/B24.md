# B24: A fibre that misses under 25 frames reads as a burst of loss

State: fixed for one fibre of several.

The project's own tests found it. A model's review called the 25 a threshold that sets evidence aside, since the fibre did fall silent.

**Why it stayed.** A burst of loss on the carrier's access link silences the fibre in just the same way, so the silence is no sign that a packet arrived. A lower bar would make every short burst unknown on an optical tap.
No lower bar was tried.

**Fix.** The 25 is gone, and any hole of 5 ms that chance does not explain is `tap_silent` ([vouching](../vouching.md)). A burst that takes all that a fibre carries is then unknown. A tap with one interface still reads 20 ms of one-way silence as loss, or no one-way feed could show a burst.

**Tests.** `SeveralInterfaces.ABlinkOfOneBlindsTheTapUnlessChanceExplainsIt`, and the two after it.
