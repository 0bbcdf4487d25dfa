"""From a graph to kernel calls on real memory."""
