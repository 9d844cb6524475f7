"""How a particle sails. Shares and chances are for one step.

The network of `weighing` was fitted to these, so fit it again after any change.
"""

BLUR_M = 180
BLUR_M_S = 0.65
BLUR_ALONG = 0.22
BLUR_ACROSS = 0.11
"""How loosely a cell may suit it: in place, in velocity, and as shares of the cell's speed."""
OWN_WAY = 2e-05
"""The odds of following no cell."""
LOOK_S = 50
"""It chooses a cell for where it will be so much later."""
TREND_S = 24
"""The track's last change of velocity goes on for so long."""
RUDDER = 0.8
THROTTLE = 0.6
"""The shares that it makes up of its difference from the cell, in course and in speed."""
SHEER = 1.2
SURGE = 1
"""How much it draws of the cell's own spread, in course and in speed."""
PIECE_BEND = 1.3
CELL_BEND = 0.55
"""How much it takes on of the acceleration in the piece's linear field, and in the cell's."""
SLOW_M_S = 0.8
SLOW_SHARE = 0.16
"""It may stop under about this speed, plus this share of its track's highest."""
STOP = 0.2
LEAVE = 0.24
"""The chances that a slow one stops, and that a stopped one leaves."""
