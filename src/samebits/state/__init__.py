"""Training state, block by block: how it is cut, updated and digested, wherever it is held."""
