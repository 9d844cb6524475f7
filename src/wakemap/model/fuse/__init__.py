"""From the bodies to the map: joining, listing, naming and the posterior."""
