"""What a craft asks of its machine: time, cores and memory."""
