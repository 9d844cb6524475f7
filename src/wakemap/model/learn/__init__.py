"""Tracks, the Dirichlet-process prior, the Wasserstein distance and sufficient statistics."""
