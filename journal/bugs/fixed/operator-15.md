# operator-15: probes never learned a collector's new address

State: fixed.

The same as [probes-9](probes-9.md).
