class Links:
    """Only the other kernels can read it: see _links.pxd."""
