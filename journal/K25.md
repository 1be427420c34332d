# K25: A copy that trails by many seconds counts twice in ingress

State: open.

The project's own runs found it ([copies](copies.md)). No fix was tried this round.
