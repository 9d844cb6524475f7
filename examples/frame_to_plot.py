"""From a data frame of vessel reports to a plot of what the fleet learned from them.

With `wakemap up harbour --craft 3` running in another terminal:

    python examples/frame_to_plot.py harbour bend.png
"""

import sys
import time

import matplotlib.pyplot as plt
import numpy as np
import pandas as pd

import wakemap

fleet, picture = sys.argv[1:]

# Forty vessels round a bend at about 5 m/s. Each reports every 10 s.
rng = np.random.default_rng(0)
vessels = pd.DataFrame({"radius": rng.normal(4000, 150, 40), "speed": rng.normal(5, 0.3, 40)})
seconds = pd.DataFrame({"second": np.arange(0, 1200, 10)})
frame = seconds.merge(vessels.reset_index(names="track"), how="cross")
angle = frame.second * frame.speed / frame.radius
frame = frame.assign(
    t=time.time() - 1200 + frame.second,
    x=frame.radius * np.cos(angle),
    y=frame.radius * np.sin(angle),
    vx=-frame.speed * np.sin(angle) + rng.normal(0, 0.2, len(frame)),
    vy=frame.speed * np.cos(angle) + rng.normal(0, 0.2, len(frame)),
)

with wakemap.Sensor.of_fleet(fleet) as sensor:
    saved = sensor.send(frame)

x, y = np.meshgrid(np.arange(0, 5000, 200), np.arange(0, 5000, 200))
with wakemap.Operator.of_fleet(fleet) as operator:
    operator.include(saved.token)  # Whichever craft answers, it will have counted these rows.
    field = operator.velocity(x=x, y=y).heaviest()  # NaN where no traffic is known.

plt.plot(frame.x, frame.y, ",", color="silver", zorder=0)
plt.colorbar(plt.quiver(x, y, field.vx, field.vy, field.speed_kn), label="Speed (kn)")
plt.gca().set(aspect="equal", xlabel="Metres east", ylabel="Metres north")
plt.savefig(picture)
print(f"{saved.measurements} rows saved; typical speed {np.nanmedian(field.speed_kn):.1f} kn")
