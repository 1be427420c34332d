# K26: Copies count in sent as unknown packets

State: open.

The project's own mixes found it ([copies](copies.md)). Mixes 277 and 279 still fail: in both a doubling tap overruns. [rows-1](rows-1.md)'s rules leave that time out,
since twins that each lose a frame then look like one packet.
