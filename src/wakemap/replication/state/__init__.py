"""The registers, and the one merge rule."""
