"""How published steps reach every craft."""
