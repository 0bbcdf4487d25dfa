# Checking release 0.6.0
