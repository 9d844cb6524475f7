"""The HTTP API: its routes, its checks and the shapes of its replies."""
