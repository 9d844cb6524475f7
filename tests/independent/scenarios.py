"""Sequences of faults under load. At most two disks are bad between two recoveries of the fleet."""

import asyncio
import sys
from asyncio import sleep

import msgspec

from independent.clients import hanging_up_on_rosters

_STAYING_S = 6
_LATE_S = 90
_DRAIN_S = 60
_MISSED_REPORTS_S = 33 + 3
"""The longest that the manual lets a feed hold a report, and the quiet after its last call."""
_SAVING_S = 20


class Run:
    def __init__(self, plan, bed, clients, ais):
        self.plan, self.bed, self.clients, self.ais = plan, bed, clients, ais
        self.random, self.record = clients.random, clients.record
        self._watched_s, self._recovering_s = plan.calm_s, 12

    def say(self, text):
        print(f"{self.record.now():5.0f} s  {text}", flush=True)

    def some(self, number, among=None):
        among = sorted((self.bed.up if among is None else among) - self.bed.retired)
        return set(self.random.sample(among, min(number, len(among))))

    def a_quarter(self, but=frozenset()):
        """To be off, such that the others are still joined."""
        serving = self.bed.all - self.bed.retired
        while True:
            off = self.some(len(serving) // 4, serving - but)
            if self.bed.is_joined(serving - off):
                return off

    def a_side(self):
        """A third of the fleet: scattered, or around one craft."""
        third = len(self.bed.up) // 3
        if self.random.random() < 0.5:
            return self.some(third)
        return set(self.bed.nearest(*self.some(1))[:third])

    async def start(self, craft):
        craft = set(craft) - self.bed.up - self.bed.retired
        await self.bed.start(craft)
        for one in craft:
            self.clients.spawn(self.clients.read_from_boot(one))

    async def boot(self):
        await self.bed.start(self.bed.all)
        async with asyncio.timeout(120):
            await asyncio.gather(*map(self.clients.read_from_boot, self.bed.all))
        await self.ais.start()
        self.clients.begin()
        self.load()
        self.say("under load")

    def load(self):
        self.clients.writing.set()
        self.clients.sensing = set(self.bed.all)

    async def restart(self, craft, off_s=1.0, gently=False):
        await self.bed.kill(craft, gently)
        await sleep(off_s)
        await self.start(craft)

    async def flap(self, times, seconds):
        side = self.a_side()
        for _ in range(times):
            await self.bed.cut(side, one_way=self.random.random() < 0.2)
            await sleep(seconds * self.random.uniform(0.5, 1.5))
            await self.bed.cut(())
            await sleep(seconds * self.random.uniform(0.1, 0.6))

    async def shift(self):
        """Another quarter is off."""
        off = self.a_quarter()
        await self.bed.kill(off)
        await self.start(self.bed.all - off)

    async def power_cut(self):
        await self.bed.kill(self.bed.up)
        await self.start(self.bed.all - self.a_quarter())

    async def spoil(self, disks):
        await self.bed.kill(disks)
        for craft, how in disks.items():
            self.bed.spoil_disk(craft, how)
        await self.start(disks)

    async def calm(self, name):
        """No input and no fault, for `--calm-s` and until the craft have agreed for a while."""
        clients, running = self.clients, sorted(self.bed.up - self.bed.retired)
        clients.sensing = set()
        clients.writing.clear()
        while clients.in_flight:
            await sleep(0.05)
        sent = agreed = self.record.now()
        seen = None
        least, most = sent + self._watched_s, sent + self._watched_s + _LATE_S
        while self.record.now() < min(max(least, agreed) + _STAYING_S, most):
            replies, _ = await asyncio.gather(self._poll(running), sleep(1))
            digests = {reply.get("digest") for reply in replies if "digest" in reply}
            if len(digests) != 1 or digests != seen:
                seen, agreed = digests, self.record.now()
        await asyncio.gather(*(self._read_maps(craft) for craft in self.some(6)))
        whole = self.bed.up >= self.bed.all - self.bed.retired
        fields = {"running": running, "whole": whole, "watched_s": self._watched_s}
        self.record.note("calm", name=name, sent=sent, **fields)
        self.say(f"calm `{name}`: those that answer agreed after {agreed - sent:.0f} s")

    async def resume(self):
        """After a calm, until each running craft has saved again."""
        self.load()
        sent, running = self.record.now(), sorted(self.bed.up - self.bed.retired)
        self.clients.owed = set(running)
        while min(self.clients.saved_at[craft] for craft in running) < sent:
            if self.record.now() > sent + _SAVING_S:
                break
            await sleep(0.2)
        self.record.note("resumed", sent=sent, running=running)

    async def _poll(self, craft):
        async def one(at):
            await sleep(at / 200)
            return (await self.clients.read(craft[at]))["reply"]

        return await asyncio.gather(*map(one, range(len(craft))))

    async def _read_maps(self, craft):
        for path in self.clients.paths:
            await self.clients.read(craft, path)

    async def recover(self):
        """All come up, and every batch in doubt gets its answer."""
        await self.bed.cut(())
        await self.start(self.bed.all)
        self.load()
        await sleep(self._recovering_s)
        self.clients.sensing, since = set(), self.record.now()
        serving = self.bed.all - self.bed.retired
        while self.ais.has_backlog() and self.record.now() < since + _MISSED_REPORTS_S:
            await sleep(0.5)
        while any(self.clients.open[c] for c in serving) and self.record.now() < since + _DRAIN_S:
            await sleep(0.5)

    async def end(self):
        await self.recover()
        await self.calm("end")
        await self.bed.command("settle")
        await sleep(3)
        await self._poll(sorted(self.bed.up))
        serving, tokens = sorted(self.bed.up - self.bed.retired), self.clients.tokens
        for token in tokens[:: len(tokens) // 100 + 1]:
            await self.clients.read(self.random.choice(serving), after=[token], last=True)
        traffic = self.bed.traffic
        if traffic.weighed:
            body = msgspec.json.encode(dict(zip("xy", traffic.places.T.tolist(), strict=True)))
            path, speeds = "/v1/velocity?period=all", traffic.speeds.tolist()
            await self.clients.read(serving[0], path, body=body, speeds=speeds)
        await self.clients.read(serving[0], "/v1/patterns?period=all", last=True)

    async def tour(self):
        """Each fault once, with a quarter off, in about three minutes of load."""
        bed, clients = self.bed, self.clients
        wrong, lost, old, sold = chosen = self.random.sample(sorted(bed.all - {*self.ais.craft}), 4)
        clients.wrong = {wrong}
        await sleep(10)
        bed.back_up(old)
        clients.wrong = set()
        await sleep(5)
        await bed.kill(self.a_quarter(but={*chosen, *self.ais.craft}))
        await sleep(8)
        await bed.command("discard", [wrong])
        await self.restart(self.some(3) | set(self.ais.craft[:1]))
        await bed.pause(self.some(len(bed.all) // 10), 6)
        await self.flap(3, 7)
        await bed.cut(self.a_side())
        await sleep(20)
        await bed.cut(())
        await self.calm("heal")
        await self.resume()
        await sleep(5)
        await self.spoil({lost: "lost", old: "old"})
        await bed.starve(self.some(len(bed.all) // 10), 10)
        await self.shift()
        await sleep(20)
        await self.power_cut()
        await sleep(10)
        await self.calm("power cut")
        await self.resume()
        await self.recover()
        self.load()
        await sleep(3)
        await bed.command("retire", [sold])
        await self.end()

    async def storm(self):
        """Random faults in rounds. Each round has two bad disks, or a discard and a retirement."""
        bed = self.bed
        for lap in range(self.plan.rounds):
            self.load()
            await sleep(5)
            first = self.some(1, bed.up - set(self.ais.craft)).pop()
            second = self.random.choice(bed.nearest(first)[1:4])
            once = [self.power_cut]
            if lap == self.plan.rounds - 1 and lap:
                once += [
                    lambda c=first: self._sink(c),
                    lambda c=second: bed.command("discard", [c]),
                ]
            else:
                kinds = ["lost", "old", "old", "damaged"]
                disks = {craft: self.random.choice(kinds) for craft in (first, second)}
                for craft in disks:
                    bed.back_up(craft)
                once += [lambda disks=disks: self.spoil(disks)]
            await bed.kill(self.a_quarter())
            until = self.record.now() + self.plan.seconds
            while self.record.now() < until or once:
                if once and self.random.random() < 0.2:
                    await once.pop(self.random.randrange(len(once)))()
                await self._random_fault()
                await sleep(self.random.uniform(0, 4))
            await bed.cut(())
            if not bed.is_joined(bed.up - bed.retired):
                await self.shift()
            await self.calm(f"round {lap}")
            await self.resume()
            await self.recover()
        await self.end()

    async def _sink(self, craft):
        await self.bed.kill([craft])
        await self.bed.command("retire", [craft], stolen=True)

    async def _random_fault(self):
        bed, random = self.bed, self.random
        near = set(bed.nearest(*self.some(1))[: random.randint(1, 4)])
        few = random.choice([near, self.some(random.randint(1, 4))])
        await random.choice(
            [
                lambda: self.restart(few, random.uniform(0, 5), gently=random.random() < 0.3),
                lambda: bed.pause(few, random.choice([1, 3, 8, 17])),
                lambda: bed.starve(few | self.a_side(), random.uniform(3, 15)),
                lambda: self.flap(random.randint(1, 4), random.choice([1, 3, 6])),
                lambda: bed.cut(random.choice([near, self.a_side()])),
                lambda: bed.cut(()),
                self.shift,
            ]
        )()

    async def islands(self):
        """All are up, so histories fork and are mended, among restarts and bad disks."""
        bed = self.bed
        for _ in range(self.plan.rounds):
            self.load()
            await sleep(5)
            side = self.a_side()
            disks = {
                craft: self.random.choice(["old", "old", "lost"]) for craft in self.some(2, side)
            }
            for craft in disks:
                bed.back_up(craft)
            until = self.record.now() + self.plan.seconds
            while self.record.now() < until:
                await bed.cut(self.random.choice([side, side, self.a_side()]))
                await sleep(self.random.uniform(4, 14))
                await bed.cut(())
                await sleep(self.random.uniform(0, 5))
                if self.random.random() < 0.5:
                    await self.restart(self.some(3, side), self.random.uniform(0, 2))
                if disks and self.record.now() > until - self.plan.seconds / 2:
                    await self.spoil(dict([disks.popitem()]))
                await sleep(self.random.uniform(0, 8))
            await self.recover()
        await self.end()

    async def races(self):
        """Quick restarts just after each heal. The old disks are rounds old."""
        bed, random = self.bed, self.random
        for craft in bed.all:
            bed.back_up(craft)
        for _ in range(self.plan.rounds):
            self.load()
            until = self.record.now() + self.plan.seconds
            while self.record.now() < until:
                await bed.cut(side := self.a_side())
                await sleep(random.uniform(3, 12 if bed.radio else 6))
                bed.back_up(*self.some(1, side))
                await bed.cut(())
                for _ in range(random.randint(1, 4)):
                    await sleep(random.uniform(0, 2))
                    victims = random.choice([self.some(1, side), side, self.some(2), bed.all])
                    await self.restart(victims, 0)
            await self.spoil({craft: "old" for craft in self.some(2, side)})
            await self.recover()
        await self.end()

    async def discards(self):
        """Wrong sensors fill several streams. Their craft are discarded while near, cut off, off
        and retired, and the streams are absorbed afterwards."""
        bed, clients = self.bed, self.clients
        side = self.a_side()
        wrong = self.random.sample(sorted(side - set(self.ais.craft)), 5)
        near, cut_off, off, sunk, restored = wrong
        await sleep(5)
        clients.wrong = set(wrong)
        for _ in range(2):
            await bed.cut(side)
            await sleep(14)
            await bed.cut(())
            await sleep(1)
        clients.wrong = set()
        await bed.cut(side - {near})
        await sleep(12)
        bed.back_up(restored)
        await bed.kill([off])
        await self._sink(sunk)
        await bed.command("discard", wrong)
        await sleep(10)
        await self.restart([cut_off])
        await self.recover()
        await self.spoil({restored: "old"})
        await self.end()

    async def backlog(self):
        """A craft is off while its live feed listens, and a power cut comes before it returns."""
        away = {min(self.ais.craft)}
        await sleep(25)
        await self.bed.kill(away)
        await sleep(self.plan.seconds)
        await self.restart(self.bed.all - away)
        await sleep(25)
        await self.start(away)
        await sleep(25)
        await self.end()

    async def witnesses(self):
        """As `backlog`, but the feeds are killed too, and the craft that counted stays off."""
        bed, (counter, *_, away) = self.bed, sorted(self.ais.craft)
        await sleep(15)
        await self.ais.kill_feeds()
        await self.ais.start_feeds()
        await bed.kill([away])
        await sleep(40)
        await self.ais.kill_feeds()
        await bed.kill(bed.up)
        await self.start(bed.all - {counter})
        await self.ais.start_feeds()
        await sleep(45)
        await self.end()

    async def hammer(self):
        """Readers that never pause, in bursts, at craft that are watched. One has no sensor."""
        clients, watched = self.clients, self.clients.queried[:2]
        clients.sensing -= {watched[0]}
        await sleep(5)
        for craft in watched:
            streams = sorted((await clients.read(craft))["reply"]["version"])
            clients.spawn(clients.watch(craft, streams[::3]))
        until = self.record.now() + self.plan.seconds
        while self.record.now() < until:
            for craft in watched * 3:
                burst_s = self.random.uniform(3, 9)
                clients.spawn(clients.hammer(craft, self.record.now() + burst_s))
            await self.random.choice(
                [lambda: self.flap(1, 8), lambda: self.restart(self.some(3)), lambda: sleep(6)]
            )()
            await sleep(3)
        await self.bed.command("discard", self.some(1, self.bed.all - {*watched}))
        for craft in watched:  # The last batches' events are then waiting as the reads end.
            clients.spawn(clients.hammer(craft, self.record.now() + 4))
        await sleep(3)
        await self.calm("hammered")
        await self.end()

    async def leaving(self):
        """Half the fleet is retired, but a power cut comes before the roster is delivered. They
        boot, are an island for a while, are off as the command is repeated, and return."""
        bed = self.bed
        await sleep(10)
        while not bed.is_joined(bed.all - (half := self.some(len(bed.all) // 2))):
            pass
        async with hanging_up_on_rosters(self.clients) as apis:
            with bed.bundles_elsewhere():
                await bed.command("retire", half, apis, cut_off=True)
        await self.restart(bed.all)
        await sleep(self.random.uniform(15, 25))
        await bed.cut(half)
        await sleep(self.plan.seconds)
        await bed.kill(half)
        await bed.command("retire", half)
        await bed.start(half)
        await self.end()

    async def late(self):
        """Three craft are cut off as they are discarded, and go on measuring, in two islands. They
        restart before they hear, and again with no batch since. One reads its bundle."""
        bed, clients = self.bed, self.clients
        side = bed.nearest(*self.some(1))[: len(bed.all) // 2]
        by_bundle, *by_gossip = three = side[:3]
        clients.wrong = set(three)
        await sleep(8)
        clients.wrong = set()
        await sleep(4)
        await bed.cut(side)
        await sleep(12)
        told = [bed.api(craft) for craft in bed.all - set(side)]
        with bed.bundles_elsewhere():
            await bed.command("discard", by_gossip, told)
        await sleep(self.plan.seconds / 3)
        await self.restart(side)
        await sleep(self.plan.seconds / 3)
        await bed.command("discard", [by_bundle], told)
        await sleep(5)
        await bed.cut(three)
        await sleep(self.plan.seconds / 3)
        clients.sensing -= set(three)
        await sleep(5)
        self.record.note("unheard", craft=three)
        await self.restart([by_bundle])
        await sleep(5)
        await bed.cut(())
        for _ in range(3):
            await sleep(self.random.uniform(0, 3))
            await self.restart(three, 0)
        await self.calm("heard")
        await clients.read(*self.some(1), "/v1/patterns?period=all", idle=True)
        await self.end()

    async def laps(self):
        """Batches as fast as they are saved, so that each ledger's journal goes round its files,
        and cut-off streams pass many landmarks. One craft is off."""
        bed, clients, seen = self.bed, self.clients, set()
        await bed.kill(self.some(1))
        clients.period_s, watched = 0.02, min(bed.up)
        until = self.record.now() + self.plan.seconds
        while self.record.now() < until:
            await bed.cut(self.random.choice([(), (), self.some(len(bed.up) // 2)]))
            for _ in range(self.random.randint(6, 30)):
                await sleep(self.random.uniform(0, 1))
                seen |= bed.laps(watched)
            await self.restart(self.random.choice([self.some(1), self.some(3), set(bed.up)]), 0)
        self.say(f"craft {watched}'s journal went through {len(seen)} laps")
        clients.period_s = 1
        await self.end()

    async def trickle(self):
        """On radios, what was held back is settled within ten minutes of one craft's batches."""
        await self.bed.cut(self.a_side())  # After a heal even a small fleet holds back.
        await sleep(self.plan.seconds)
        await self.bed.kill(self.some(2, self.bed.up - set(self.ais.craft)))
        await self.bed.cut(())
        await self.calm("heal")
        self.load()
        self.clients.sensing, sent = self.some(1), self.record.now()
        while self.record.now() < sent + 610:
            read = await self.clients.read(*self.some(1), trickled_s=self.record.now() - sent)
            if read["reply"].get("holding_back", 9) <= 1 + bool(self.ais.craft):
                break
            await sleep(2)
        await self.end()

    async def upgrade(self):
        """From `--old-python`, a sixth at a time, with a crash of old and new craft halfway."""
        bed = self.bed
        order = bed.nearest(0)
        await self.flap(2, 8)  # So that the old release leaves some spare streams.
        await sleep(10)
        for sixth in range(6):
            group = order[sixth * len(order) // 6 : (sixth + 1) * len(order) // 6]
            bed.use_release(group, sys.executable)
            await self.restart(group, gently=True)
            self.say(f"upgraded {sorted(group)}")
            await sleep(self.plan.seconds / 6)
            if sixth == 2:
                await self.restart({*order[:2], *order[-2:]})
                self.say(f"crashed {order[:2]} and {order[-2:]}")
                await sleep(30)
        await bed.command("keys")
        await self.end()

    async def brief(self):
        """For the test: a kill, a cut and a lost disk. Its calm is cut short."""
        self._watched_s, self._recovering_s = 3, 3
        await sleep(2)
        await self.restart(self.some(1), 0)
        await self.bed.cut(self.some(3))
        await sleep(5)
        await self.bed.cut(())
        await self.spoil({self.some(1).pop(): "lost"})
        await self.end()
