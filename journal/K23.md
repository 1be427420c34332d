# K23: False duplicates among twins behind IPsec, after silent taps

State: open.

The project's own mixes found it ([slews](slews.md)). Mix 3225970 still fails, and was not traced.
