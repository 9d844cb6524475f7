"""Runs `wakemap.history` on a real disk and network."""
