"""Every tuned constant of the model, with its unit and its reason."""
