# K18: False loss from a leaky tap on thin traffic

State: open.

The project's own mixes found it ([caught-taps](caught-taps.md)). The change for [K17](K17.md) may mend some of it. The leaky mixes were not run again, and nothing else was tried.
