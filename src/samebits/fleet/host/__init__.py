"""The host process: all that a host of a fleet does besides its passes."""
