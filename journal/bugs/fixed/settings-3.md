# settings-3: no restart applied a changed clock

State: fixed.

The same as [probes-1](probes-1.md).
