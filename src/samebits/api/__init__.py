"""The functions behind `samebits train`, `join`, `reference` and `init`."""
