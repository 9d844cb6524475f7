# The last check of 0.8.0
