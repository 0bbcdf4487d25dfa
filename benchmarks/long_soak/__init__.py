"""Two weeks of steps and changes of hosts, played on one machine with a small model."""
