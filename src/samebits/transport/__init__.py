"""Bytes between processes: checked frames over TCP, and pipes to children."""
