# settings-2: a longer loss wait stranded seconds

State: fixed.

The same as [storage-1](storage-1.md).
