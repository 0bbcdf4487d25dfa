"""Who computes what: the layout, the batch's split, and the cost model that chooses them."""
