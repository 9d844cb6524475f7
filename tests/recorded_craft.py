"""Runs a craft that can be partitioned, and that notes every state that its replica has been in.

The notes are taken at the driver, so they owe nothing to the read service.
"""

import logging
import pickle
import sys
from pathlib import Path

from wakemap.lab.commands import _cuttable
from wakemap.node import run
from wakemap.node.reading.pacing import Timing
from wakemap.replication import craft_name, owner, stream_name

HELD = "a review is held, or carried by a later batch"


def assemble(options, bundle, driver, *others, plain=run.assemble):
    application, tell = plain(options, bundle, driver, *others), driver.on_advanced

    def note(keys):
        with open(Path(options.data).parents[1] / f"states-{bundle.craft}", "ab") as file:
            for craft in set(map(owner, keys)) & driver.craft.readings.keys():
                its = driver.craft.readings[craft]
                version = {stream_name(stream): n for stream, n in its.version.items()}
                bodies = {stream_name(head.stream): head.body for head in its.mapped}
                state = craft_name(craft), version, its.finished, bodies, its.unmapped_rows
                file.write(b"\n%b\n" % pickle.dumps(state).hex().encode())
        tell(keys)

    driver.on_advanced = note
    return application


class Views(run.Views):
    """It holds its own reviews back, as in a large fleet, and logs each time."""

    def __init__(self, *given, **named):
        super().__init__(*given, **named, timing=Timing(many_craft=0))

    def publish(self, fold, fine, body, may_hold):
        if (saved := super().publish(fold, fine, body, may_hold)) != body:
            logging.info(HELD)
        return saved


def main():
    run.assemble, run.Views = assemble, Views
    sys.exit(_cuttable.main())


if __name__ == "__main__":
    main()
