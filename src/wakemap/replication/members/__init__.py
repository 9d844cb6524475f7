"""The roster, cards, and who is in reach."""
