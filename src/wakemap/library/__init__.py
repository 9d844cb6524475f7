"""`wakemap.Map`: the model with no fleet, no sockets and no disk."""
