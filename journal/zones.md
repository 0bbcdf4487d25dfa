# Zones

Clouds charge for each byte between zones. The planner prices those bytes, and so keeps each stage within a zone.
