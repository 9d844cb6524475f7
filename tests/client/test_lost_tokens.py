"""A session whose token names batches that were destroyed with all their disks."""

import shutil
import subprocess
import sys

import pytest
from calls import Caller, eventually, rows

from wakemap import client


@pytest.mark.long
def test_a_session_is_told_that_its_batches_are_gone_and_goes_on(make_fleet, caplog):
    fleet = make_fleet(6, cuttable=True)
    running, survivor = fleet.running, Caller(fleet.running, 0)
    kept = Caller(running, 3).save(rows(2))
    survivor.status(kept["token"])
    fleet.partition([range(3), range(3, 6)])
    eventually(lambda: len(survivor.status()["unreachable"]) == 3)
    lost = Caller(running, 3).save(rows(5))
    token = Caller(running, 3).status(lost["token"])["token"]
    for index in range(3, 6):
        fleet.kill(index)
        shutil.rmtree(running.craft[index].data)
    fleet.heal()
    assert survivor.get("/v1/status", token)[0] == 503
    retire = "retire", fleet.folder, *(craft.name for craft in running.craft[3:]), "--stolen"
    subprocess.run([sys.executable, "-m", "wakemap", *retire], check=True)

    eventually(lambda: survivor.get("/v1/status", token)[0] != 503)
    status, gone, _ = survivor.get("/v1/status", token)
    assert (status, gone["lost"]) == (410, {lost["stream"]: lost["n"]})
    assert running.craft[3].name in gone["error"]
    assert survivor.status(gone["token"])["measurements"] == 2

    apis = [craft.api for craft in running.craft]
    with client.Operator(apis, running.operator_key, token=token, patience_s=60) as operator:
        assert operator.status()["measurements"] == 2
        assert operator.lost == gone["lost"] and "reads go back" in caplog.text
        with pytest.raises(client.ClientError, match="no craft of the fleet has any more"):
            operator.include(lost["token"])
        assert operator.status()["measurements"] == 2
