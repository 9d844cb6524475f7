"""`make test` ends within ten minutes on two cores. With CI=true, it leaves nothing out."""

import os

FULL = os.environ.get("CI") == "true"
