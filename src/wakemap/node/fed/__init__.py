"""What the fleet knows of the files that it was fed (journal/same-bytes.md)."""
