"""Where a fleet's time goes: each host records its timeline, and one report reads them all."""
