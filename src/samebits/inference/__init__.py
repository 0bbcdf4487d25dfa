"""Runs a trained model: its loss on data, its predictions, and the text that it generates."""
