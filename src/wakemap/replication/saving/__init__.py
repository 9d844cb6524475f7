"""Writers, keepers, claims and recovery."""
