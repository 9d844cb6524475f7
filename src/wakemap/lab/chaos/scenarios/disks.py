"""Disks that are lost, rolled back, damaged, full or slow."""

import errno
from asyncio import sleep

from wakemap.client import Endpoint, session
from wakemap.lab.chaos.groups import clique
from wakemap.lab.chaos.means import Means
from wakemap.lab.chaos.scenarios._registry import scenario
from wakemap.lab.chaos.scenarios.partitions import halves
from wakemap.lab.chaos.stage import Stage
from wakemap.lab.chaos.writers import ExtraSensor
from wakemap.lab.oracle import SETTLED_WITHIN_S, order_settling
from wakemap.replication import QUORUM

DAMAGE = ("with flipped bits", "cut short", "overwritten")


async def _keepers(stage: Stage, extra: ExtraSensor) -> list[int]:
    """Of the sensor's next batch."""
    await extra.send()
    running = stage.fleet.running
    async with session() as http:
        endpoint = Endpoint(http, running.craft[extra.craft].api, running.operator_key)
        return list((await endpoint.call("GET", "/v1/roster", 5)).reply["keepers"])


async def origin_and_keeper(stage: Stage) -> list[int]:
    origin = stage.living[0]
    return [origin, (await _keepers(stage, stage.trial.extra_sensor(origin)))[0]]


async def _apart(stage: Stage, most: int) -> list[int]:
    """Craft that never have all three disks of a save. A radio's fine body is only on those."""
    chosen: dict[int, set[int]] = {}
    for craft in stage.living:
        if len(chosen) < most:
            more = chosen | {craft: {*await _keepers(stage, stage.trial.extra_sensor(craft))}}
            if all(len(keepers & more.keys()) < QUORUM for keepers in more.values()):
                chosen = more
    return [*chosen]


@scenario()
async def empty_disk(stage: Stage) -> None:
    """A craft returns with an empty disk; then again, along with one of its keepers."""
    for craft in (stage.living[:1], await origin_and_keeper(stage)):
        stage.kill(craft)
        for index in craft:
            stage.replace_disk(index)
        await stage.restart(craft)
        await sleep(2)


@scenario()
async def disks_in_turn(stage: Stage) -> None:
    """An origin and its keepers lose their disks one after another; then the power goes."""
    origin = stage.living[0]
    for index in (origin, *await _keepers(stage, stage.trial.extra_sensor(origin))):
        stage.kill([index])
        stage.replace_disk(index)
        await stage.restart([index])
    stage.kill(stage.living)
    await stage.restart(stage.living)


@scenario()
async def bad_disks_in_power_cut(stage: Stage) -> None:
    """After a power cut, an origin has an old disk, and one of its keepers an empty one."""
    origin, keeper = await origin_and_keeper(stage)
    copy = stage.copy_disk(origin)
    await sleep(4)
    stage.kill(stage.living)
    stage.replace_disk(origin, copy)
    stage.replace_disk(keeper)
    await stage.restart(stage.living)


@scenario()
async def old_disk(stage: Stage) -> None:
    """A craft returns with an old disk; then with the same one, along with one of its keepers."""
    both = await origin_and_keeper(stage)
    copies = {index: stage.copy_disk(index) for index in both}
    for craft in (both[:1], both):
        await sleep(4)
        stage.kill(craft)
        for index in craft:
            stage.replace_disk(index, copies[index])
        await stage.restart(craft)


@scenario(Means.network)
async def bad_disks_in_partition(stage: Stage) -> None:
    """During a partition, one craft returns with an old disk and one with an empty disk."""
    old, empty = stage.living[:2]
    copy = stage.copy_disk(old)
    await sleep(3)
    await stage.split(*halves(stage))
    await stage.expect("cut", stage.living)
    stage.kill([old, empty])
    stage.replace_disk(old, copy)
    stage.replace_disk(empty)
    stage.start([old, empty])
    await sleep(8)
    await stage.heal()


@scenario(Means.network)
async def hidden_old_disk(stage: Stage) -> None:
    """A craft saves on an island, then returns to the mainland with its disk from before.

    Nobody there knows better, so it must tell by itself that its disk is a copy.
    """
    island = clique(stage.living, 3, stage.in_range())
    craft = island[0]
    copy = stage.copy_disk(craft)
    await stage.split(island, stage.others(island))
    await stage.expect("cut", stage.living)
    await sleep(2)
    stage.kill([craft])
    stage.replace_disk(craft, copy)
    await stage.split(island[1:], stage.others(island[1:]))
    stage.start([craft])
    await sleep(8)
    await stage.cut([], "heal")
    await stage.expect("heal", stage.living)
    await stage.expect("recover", stage.living)


@scenario(Means.network)
async def image(stage: Stage) -> None:
    """As hidden-old-disk, but the rollback leaves nothing to tell. It saves on from there."""
    island = clique(stage.living, 3, stage.in_range())
    craft = island[:1]
    await stage.split(island, stage.others(island))
    stage.kill(craft)
    put_back = stage.take_image(craft[0])
    await stage.restart(craft, "cut")
    await sleep(3)
    stage.kill(craft)
    since_s = put_back()
    await stage.split(island[1:], stage.others(island[1:]))
    await stage.restart(craft, "cut")  # A sensor's feed may show it to be old, and stop its reads.
    await sleep(5)
    await stage.cut([], "heal")
    await stage.expect("heal", stage.living)
    stage.mark("image", craft, since_s=since_s)
    await stage.expect("recover", stage.living)


@scenario()
async def images_of_most(stage: Stage) -> None:
    """All craft but one go back to images, and save among themselves before that one returns."""
    most, intact = stage.living[1:], stage.living[:1]
    stage.kill(most)
    put_back = [stage.take_image(craft) for craft in most]
    await stage.restart(most)
    await sleep(3)
    await stage.trial.pause_inputs(stage.living)  # A later save could lose all its three disks.
    await sleep(1)
    await stage.expect("heal", intact)
    if stage.plan.range_km:  # There settling may wait, and the intact craft would lack fine bodies.
        async with session() as http:
            await order_settling(http, stage.fleet.running, stage.fleet.running.craft)
    await sleep(SETTLED_WITHIN_S)
    await stage.trial.readers.visit(intact[0])
    stage.kill(stage.living)
    since_s = min(each() for each in put_back)
    stage.trial.hold_inputs(())
    await stage.restart(most, "cut")  # A reader's token may show one to be old, and stop its reads.
    await sleep(3)
    stage.start(intact)
    await stage.expect("heal", stage.living)
    stage.mark("image", most, since_s=since_s)
    await stage.expect("recover", stage.living)


@scenario()
async def restore(stage: Stage) -> None:
    """A third of the fleet goes back to copies of mixed ages, and saves while another is off."""
    third = len(stage.living) // 3
    restored = await _apart(stage, third) if stage.plan.range_km else stage.living[:third]
    off, copies = stage.others(restored)[:third], {}
    for craft in restored:
        copies[craft] = stage.copy_disk(craft)
        await sleep(4 / third)
    await stage.trial.pause_inputs(restored)  # A later save could lose all its three disks.
    await sleep(SETTLED_WITHIN_S)
    await stage.trial.readers.poll(stage.living)
    stage.kill(stage.living)
    for craft, copy in copies.items():
        stage.replace_disk(craft, copy)
    stage.trial.hold_inputs(())
    stage.start(running := stage.others(off))
    await stage.expect("cut", running)
    await stage.restart(off)
    await stage.expect("recover", stage.living)


@scenario()
async def corrupt_store(stage: Stage) -> None:
    """A craft's files get flipped bits; then are cut short; then are overwritten."""
    craft = stage.living[:1]
    for how in DAMAGE:
        stage.kill(craft)
        stage.damage(craft[0], how)
        await stage.restart(craft)
        await sleep(3)


@scenario(Means.mounts)
async def full_disk(stage: Stage) -> None:
    """A craft's disk fills up for 8 s, and the craft dies just as there is room again."""
    craft = stage.living[:1]
    stage.kill(craft)
    copy = stage.copy_disk(craft[0])
    stage.means.mount_small_disk(stage.data(craft[0]), 32)
    stage.replace_disk(craft[0], copy)
    for dies in (False, True):
        await stage.restart(craft)
        ballast, since_s = stage.data(craft[0]) / "ballast", stage.mark("fault", craft, "full")
        try:
            ballast.write_bytes(bytes(33 << 20))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
        await sleep(8)
        stage.mark("slow", stage.others(craft), since_s=since_s)
        ballast.unlink()
        if not dies:
            await stage.expect("recover", craft)
        stage.kill(craft)
    await stage.restart(craft)


@scenario(Means.strace)
async def slow_disk(stage: Stage) -> None:
    """One craft's fsync takes 2 s for a while; then it fails."""
    craft = stage.living[:1]
    for injection in ("delay_enter=2000000", "error=EIO"):
        async with stage.tampered_fsync(craft[0], injection):
            since_s = stage.trial.witness.clock()
            await sleep(7)
            stage.mark("slow", stage.others(craft), since_s=since_s)
        await stage.expect("recover", craft)
    stage.kill(craft)
    await stage.restart(craft)


async def _lose_origin(stage: Stage) -> list[int]:
    origin = stage.living[0]
    extra = stage.trial.extra_sensor(origin)
    holders = [origin, *(await _keepers(stage, extra))[:2]]
    await stage.split(holders, stage.others(holders))
    await extra.send()
    stage.kill(holders)
    await stage.trial.abandon(holders[:2])
    await stage.cut([], "heal")
    await stage.restart(holders[2:])
    await stage.heal()
    return holders


@scenario(Means.network)
async def lost_origin(stage: Stage) -> None:
    """An origin and a keeper are lost for good straight after a reply. One disk has the batch."""
    await _lose_origin(stage)


@scenario(Means.network)
async def sunk_origin(stage: Stage) -> None:
    """As lost-origin, and the two are then retired. No batch may stay in doubt."""
    await stage.administer("retire", *stage.trial.witness.names((await _lose_origin(stage))[:2]))
