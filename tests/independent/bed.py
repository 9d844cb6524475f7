"""A fleet and its faults. Processes, radios and old bodies are the lab's; nothing here judges."""

import asyncio
import pickle
import shutil
import signal
import subprocess
import sys
from contextlib import ExitStack, contextmanager
from pathlib import Path

import numpy as np
from scipy.sparse.csgraph import connected_components
from scipy.spatial.distance import cdist

from independent.traffic import Lanes, Simulated
from wakemap import model
from wakemap.area import Area
from wakemap.lab.air import Air, area_for, places_in
from wakemap.lab.bench import ageing
from wakemap.lab.launcher import LocalFleet
from wakemap.lab.worlds import make_world

RANGE_KM = 5
_SIGNS_OF_A_BAD_DISK = "the ledger is damaged", "this disk lacks the learner"


def wakemap(python=sys.executable):
    return [str(python), "-P", "-m", "wakemap"]


@contextmanager
def make_bed(plan, network, record):
    aged = {}
    if plan.world:
        world = make_world(plan.world, plan.world_seed, area_for(plan.craft), plan.craft)
        age_s = round(plan.age_h * 3600)
        traffic = Simulated(world, places_in(world, plan.world_seed, RANGE_KM), age_s)
        if plan.bodies:
            aged = pickle.loads(plan.bodies.read_bytes())
        elif age_s:
            aged = ageing.age(world, range(plan.craft), age_s)
    else:
        traffic = Lanes(plan.craft, plan.seed)
    folder, side_m = plan.out / "fleet", traffic.side_m
    if plan.old_python:
        size = ["--craft", str(plan.craft), "--size-km", str(side_m / 1000)]
        subprocess.run([*wakemap(plan.old_python), "init", folder, *size], check=True)
    with ExitStack() as stack:
        air = None
        if plan.radio:
            air = stack.enter_context(Air(network, traffic.places, RANGE_KM * 1000, plan.loss))
        area = None if plan.old_python else Area(width_m=side_m, height_m=side_m)
        fleet = LocalFleet(folder, plan.craft, area, air=air, idle=True)
        if aged:
            ageing.install(folder, aged, traffic.places, plan.seed)
        past = {str(c): [its.batches, model.measurements(its.coarse)] for c, its in aged.items()}
        record.note("plan", radio=plan.radio, craft=plan.craft, past=past, weighed=traffic.weighed)
        bed = Bed(stack.enter_context(fleet), air or network, plan.radio, traffic, record)
        bed.use_release(bed.all, plan.old_python or sys.executable)
        yield bed
        bed.note_troubles()


class Bed:
    """Craft are numbers. Each is a machine of its own, as far as it can tell."""

    def __init__(self, fleet, links, radio, traffic, record):
        self._fleet, self._links, self._record = fleet, links, record
        self.radio, self.traffic, self.folder = radio, traffic, fleet.folder
        self._craft = fleet.running.craft
        self.keys = {"sensor": fleet.running.sensor_key, "operator": fleet.running.operator_key}
        self.all = set(range(len(self._craft)))
        self.up, self.retired = set(), set()
        self._spoilt = set()
        for craft in self._craft:
            at = craft.command.index("--peer")
            craft.command[at:at] = ["--machine", craft.name]

    def api(self, craft):
        return self._craft[craft].api

    def name(self, craft):
        return self._craft[craft].name

    def use_release(self, craft, python):
        for one in craft:
            self._craft[one].command[0] = str(python)

    def runs_old_release(self, craft):
        return self._craft[craft].command[0] != sys.executable

    def is_joined(self, craft):
        """Whether these form one group, in which each reaches three others."""
        places = self.traffic.places[sorted(craft)]
        near = cdist(places, places) <= (RANGE_KM * 1000 if self.radio else np.inf)
        return connected_components(near)[0] == 1 and near.sum(axis=1).min() > 3

    def nearest(self, craft):
        """Those that run, from this one outwards."""
        distances = cdist(self.traffic.places[[craft]], self.traffic.places)[0]
        return sorted(self.up, key=distances.__getitem__)

    def _note(self, what, craft=()):
        self._record.note("fault", what=what, craft=sorted(craft))

    async def start(self, craft):
        craft = sorted(set(craft) - self.up)
        forked = [c for c in craft if len(craft) > 3 and not self.runs_old_release(c)]
        if forked:
            await asyncio.to_thread(self._fleet.start_all, forked)
        for one in set(craft) - set(forked):
            await asyncio.to_thread(self._fleet.start, one)
        self.up |= set(craft)
        self._fleet.running.save(self.folder)  # Commands call the craft that it lists with a pid.
        self._note("start", craft)

    async def kill(self, craft, gently=False):
        craft, number = set(craft) & self.up, signal.SIGTERM if gently else signal.SIGKILL
        self._note_deaths(craft)
        self.up -= craft
        self._signal(craft, signal.SIGCONT if gently else signal.SIGSTOP)  # All at one moment.
        await asyncio.to_thread(lambda: [self._fleet.kill(one, number) for one in craft])
        self._note("stop" if gently else "kill", craft)

    def _signal(self, craft, number):
        for one in craft:
            self._fleet.kill(one, number)

    async def pause(self, craft, seconds):
        self._note("pause", craft)
        self._signal(craft, signal.SIGSTOP)
        await asyncio.sleep(seconds)
        self._signal(craft, signal.SIGCONT)
        self._note("resume", craft)

    async def starve(self, craft, seconds):
        """They run a tenth of the time, as on a crowded processor."""
        self._note("starve", craft)
        for _ in range(round(seconds * 2)):
            self._signal(craft, signal.SIGSTOP)
            await asyncio.sleep(0.45)
            self._signal(craft, signal.SIGCONT)
            await asyncio.sleep(0.05)
        self._note("resume", craft)

    async def cut(self, side, one_way=False):
        """In place of the last cut. An empty side heals."""
        hosts = [craft.peer.rpartition(":")[0] for craft in self._craft]
        pairs = [(hosts[a], hosts[b]) for a in side for b in self.all - set(side)]
        await asyncio.to_thread(self._links.cut, pairs + [p[::-1] for p in pairs if not one_way])
        self._note("cut" if side else "heal", side)

    def back_up(self, craft):
        self._signal([craft], signal.SIGSTOP)
        shutil.rmtree(self._backup(craft), ignore_errors=True)
        shutil.copytree(self._craft[craft].data, self._backup(craft))
        self._signal([craft], signal.SIGCONT)

    def _backup(self, craft):
        return self.folder / "backups" / self.name(craft)

    def spoil_disk(self, craft, how):
        """Of a craft that is off: `lost`, `old` or `damaged`."""
        data = Path(self._craft[craft].data)
        if how == "damaged":
            with open(data / "ledger.db", "r+b") as ledger:
                ledger.seek(4096)
                ledger.write(b"\xa5" * 16384)
            (data / "ledger.parity").unlink(missing_ok=True)  # Or the craft would mend it.
        else:
            shutil.rmtree(data)
            data.mkdir() if how == "lost" else shutil.copytree(self._backup(craft), data)
        self._spoilt.add(self.name(craft))
        self._note(f"{how} disk", [craft])

    def laps(self, craft):
        """The name of the lap in each file of its ledger's journal."""
        with ExitStack() as stack:
            files = Path(self._craft[craft].data).glob("ledger.recent*")
            return {stack.enter_context(open(file, "rb")).read(8) for file in files} - {b""}

    @contextmanager
    def bundles_elsewhere(self):
        """As on separate machines, where a command cannot put its roster in the craft's bundles."""
        shutil.copytree(bundles := self.folder / "bundles", copy := self.folder / "as they were")
        yield
        shutil.copytree(copy, bundles, dirs_exist_ok=True)
        shutil.rmtree(copy)

    async def command(self, word, craft=(), apis=(), cut_off=False, stolen=False):
        """`discard`, `retire`, `keys` or `settle`. One that is `cut_off` must fail."""
        where = ["--fleet"] * (word == "settle") + [str(self.folder)]
        where += [f"--api={api}" for api in apis] + ["--late"] * (word == "discard")
        where += ["--stolen"] * stolen
        sent, words = self._record.now(), [*wakemap(), word, *where, *map(self.name, craft)]
        done = await asyncio.to_thread(subprocess.run, words, capture_output=True, text=True)
        said = done.stdout + done.stderr
        if word == "retire" and not done.returncode:
            self.retired |= set(craft)
        away = [c for c in craft if c not in self.up or (apis and self.api(c) not in apis)]
        fields = {
            "away": away,
            "word": word,
            "craft": list(craft),
            "sent": sent,
            "cut_off": cut_off,
        }
        self._record.note("command", status=done.returncode, said=said, **fields)

    def _note_deaths(self, craft):
        ended = self._fleet.reap()
        for name in ended.keys() & map(self.name, craft - self.retired):
            self._record.note("trouble", what=f"{name} ended with {ended[name]}")

    def note_troubles(self):
        self._note_deaths(self.up)
        for log in sorted((self.folder / "logs").iterdir()):
            text = log.read_text(errors="replace")
            for sign in "Traceback", *_SIGNS_OF_A_BAD_DISK * (log.stem not in self._spoilt):
                if (at := text.find(sign)) >= 0:
                    self._record.note("trouble", what=f"{log.name}: {text[at : at + 1500]}")
