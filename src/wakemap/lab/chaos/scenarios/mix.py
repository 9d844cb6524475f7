"""Several kinds of fault on one fleet."""

import signal
import time
from asyncio import sleep

from wakemap.lab.chaos.means import Means
from wakemap.lab.chaos.scenarios._registry import scenario
from wakemap.lab.chaos.scenarios.crashes import kill
from wakemap.lab.chaos.scenarios.disks import DAMAGE, old_disk
from wakemap.lab.chaos.scenarios.partitions import geographic
from wakemap.lab.chaos.stage import Stage


@scenario(Means.network)
async def tour(stage: Stage) -> None:
    """kill, geographic and old-disk in turn: most timings, for one start of a large fleet."""
    for play in (kill, geographic, old_disk):
        await play(stage)


@scenario(Means.network)
async def mix(stage: Stage) -> None:
    """For --seconds, a seeded mix of kills, pauses, partitions and bad disks.

    A saved batch is on three disks, so only two craft get bad ones. One's are always plainly bad,
    and the other's are old copies.
    """
    random, living = stage.random, stage.living
    plain, subtle = living[:2]
    copies = [stage.copy_disk(subtle)]
    frozen: set[int] = set()
    until_s = time.monotonic() + stage.plan.seconds
    while time.monotonic() < until_s:
        some = set(random.sample(living, random.randint(1, max(2, len(living) // 5))))
        match random.choice(("kill", "start", "start", "pause", "resume", "cut", "heal", "disk")):
            case "kill":
                stage.kill(sorted(some - stage.down))
            case "start":
                stage.start(sorted(stage.down))
            case "pause":
                stage.signal(sorted(some - stage.down), signal.SIGSTOP)
                frozen |= some
            case "resume":
                stage.signal(sorted(frozen), signal.SIGCONT)
                frozen.clear()
            case "cut":
                shuffled, at = random.sample(living, len(living)), random.randrange(1, len(living))
                a, b = shuffled[:at], shuffled[at:]
                await stage.cut(random.choice(([(a, b), (b, a)], [(a, b)])), f"cut off {at}")
            case "heal":
                await stage.cut([], "heal")
            case "disk" if random.random() < 0.5:
                stage.kill([plain])
                if random.random() < 0.5:
                    stage.replace_disk(plain)
                else:
                    stage.damage(plain, DAMAGE[-1])
                stage.start([plain])
            case "disk":
                stage.kill([subtle])
                copies.append(stage.copy_disk(subtle))
                stage.replace_disk(subtle, random.choice(copies[:-1]))
                if random.random() < 0.3:
                    stage.damage(subtle, random.choice(DAMAGE))
                stage.start([subtle])
        await sleep(random.uniform(0, 1.5))
    stage.signal(sorted(frozen), signal.SIGCONT)
    stage.start(sorted(stage.down))
    await stage.cut([], "heal")
    await stage.expect("recover", living)
    await stage.expect("heal", living)
