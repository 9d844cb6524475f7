"""Takes reports from a file or a live source to a fleet, so that each is counted once."""
