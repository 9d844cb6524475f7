"""What is worth radio bytes: rounding, and the body."""
