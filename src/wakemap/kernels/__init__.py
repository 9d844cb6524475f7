"""The few native loops. They take their thresholds as arguments, and decide nothing."""
