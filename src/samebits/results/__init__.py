"""What a step yields: its digest, losses, metrics and times, and the record of those."""
