"""The Python client: sensors that write, and operators that read."""

from wakemap.client._arrays import Table, body_of, names_of
from wakemap.client._blocking import NotSaved, Operator, Saved, Sensor
from wakemap.client._generations import later_generation
from wakemap.client._http import Attempt, ClientError, Endpoint, Unavailable, session
from wakemap.client._operator import AsyncOperator, is_finished, reflects
from wakemap.client._past import By
from wakemap.client._sensor import AsyncSensor, Receipt, repeat
from wakemap.client._target import Role, Target
from wakemap.replies import Forecasts, Gate, Matches, Zone
from wakemap.velocities import Densities, Velocities

__all__ = [
    "AsyncOperator",
    "AsyncSensor",
    "Attempt",
    "By",
    "ClientError",
    "Densities",
    "Endpoint",
    "Forecasts",
    "Gate",
    "Matches",
    "NotSaved",
    "Operator",
    "Receipt",
    "Role",
    "Saved",
    "Sensor",
    "Table",
    "Target",
    "Unavailable",
    "Velocities",
    "Zone",
    "body_of",
    "is_finished",
    "later_generation",
    "names_of",
    "reflects",
    "repeat",
    "session",
]
