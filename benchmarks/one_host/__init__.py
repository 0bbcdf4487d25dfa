"""One real host of a large fleet, among stand-ins for all the others."""
