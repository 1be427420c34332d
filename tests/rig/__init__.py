"""Made-up networks with a known truth, and real clusters to play them into (docs/testing.md#finds)."""
