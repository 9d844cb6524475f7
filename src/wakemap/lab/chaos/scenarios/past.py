"""Past days at a station, while their craft and the station lose their disks."""

import shlex
import shutil
from asyncio import sleep
from datetime import date, timedelta

from wakemap.client import Endpoint, session
from wakemap.client._http import encode
from wakemap.lab.chaos.checker import PROGRESS_S
from wakemap.lab.chaos.record import Days
from wakemap.lab.chaos.scenarios._registry import scenario
from wakemap.lab.chaos.scenarios.disks import origin_and_keeper
from wakemap.lab.chaos.scenarios.life import described
from wakemap.lab.chaos.stage import Stage

_FIRST, _DAYS_AT_ONCE = date(2020, 1, 1), 4


@scenario()
async def past_days(stage: Stage) -> None:
    """A craft saves old days, and loses its disk along with a keeper before any station runs.

    A station must then get them all, and again once it has lost its own disk.
    """
    trial, running = stage.trial, stage.fleet.running
    extra, days, tokens = trial.extra_sensor(stage.living[0]), list[date](), [""]
    x, y = running.area.width_m / 2, running.area.height_m / 2
    gate = encode({"x": [x, x], "y": [y - 300, y + 300]})

    async def save() -> None:
        for _ in range(_DAYS_AT_ONCE):
            days.append(_FIRST + timedelta(len(days)))
            tokens.append((await extra.send(day=days[-1])).token or tokens[-1])

    async def ask_until_whole() -> None:
        path, asked_s = f"/v1/gate?from={days[0]}&to={days[-1]}&by=day", trial.witness.clock()
        async with session() as http:
            endpoint = Endpoint(http, running.shore[0].api, running.operator_key)
            while True:
                reply = (await endpoint.call("POST", path, 10, gate, token=tokens[-1])).reply
                if periods := reply.get("periods"):
                    lacking = [its["from"] for its in periods if its["missing"]]
                    watched_s = {its["from"]: its["watched_s"] for its in periods}
                    trial.witness.add(Days(asked_s, watched_s, lacking))
                    if not lacking:
                        return
                await sleep(0.5)

    await save()
    stage.kill(lost := await origin_and_keeper(stage))
    for craft in lost:
        stage.replace_disk(craft)
    await stage.restart(lost)
    said = await stage.administer("add", "--shore")
    running.shore.append(described("shore-000", shlex.split(said.splitlines()[-1])))
    for _ in range(2):
        await save()
        stage.fleet.start(station := len(running.members) - 1)
        await trial.patiently(ask_until_whole(), 2 * PROGRESS_S)
        stage.fleet.kill(station)
        shutil.rmtree(running.shore[0].data)
