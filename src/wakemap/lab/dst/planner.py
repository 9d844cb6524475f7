"""Draws a storm's plan from a seed. No craft runs meanwhile, so no change of theirs alters it.

A quarter of the storms have no bad disk, a quarter have at most two in each round, and half have
any number. Each fault strikes one machine, and most end by themselves. `faults` has the verbs.
"""

from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial
from itertools import combinations, count, permutations
from math import inf
from random import Random
from typing import Any, get_args

from wakemap.lab.dst import caps, toy
from wakemap.lab.dst.checker import SURVIVED
from wakemap.lab.dst.plans import Plan, Step
from wakemap.lab.dst.world import Clock
from wakemap.replication import MOST_IN_FLIGHT, wire

_RECHARGE_S = 15.0
_MAX_CRAFT = 9
_MAX_COPIES = 3
_FLEETS: list[tuple[int, int | None]] = [
    *((size, None) for size in (3, 4, 4, 5, 5, 6, 7, 4, 9, 6, 12)),
    *((4, 4), (6, 6), (8, 8), (12, 4)),
]
"""Their sizes, and how many places along a ring their radios reach."""
_BAD_DISKS = 0, SURVIVED, inf, inf
_WINDOWS = toy.CODEC.window, toy.CODEC.window // 6, toy.CODEC.window // 16
"""With a small one, a few boots stand for those of days."""
_AGED_EVERY = 7
"""Those storms have every cap small, and craft that lose their disks after long lives."""
_PIECES = *[dict[str, int]()] * 3, *[{"pieces": 8}] * 3
_Cut = tuple[str, list[Any]]
"""A verb and its argument."""
_WHOLE: _Cut = "cut", []


class Planner:
    def __init__(self, seed: int, stations: int = 0) -> None:
        """The `stations` join the seed's craft, and suffer the same faults."""
        self.struck: Counter[str] = Counter()
        self._seed, self._clock = seed, Clock(seed)
        self._random = self._clock.random
        self._size, self._reach = _FLEETS[seed % len(_FLEETS)]
        self._stations = range(self._size, self._size + stations)
        self._size += stations
        self._is_aged = seed % _AGED_EVERY == 1
        self._bad_disks, self._most_bad_disks = 0, _BAD_DISKS[seed % len(_BAD_DISKS)]
        self._craft_at = {machine: machine for machine in range(self._size)}
        self._crafts, self._retired = self._size, set[int]()
        self._new_machine, self._new_backup = count(self._size), count()
        self._backups: defaultdict[int, list[int]] = defaultdict(list)
        self._used_backups: set[int] = set()
        self._steps: list[Step] = []
        self._round = self._cuts = self._censors = 0
        self._living_until = 0.0

    def draw(self) -> Plan:
        random = self._random
        fleet = {
            "seed": self._seed,
            "size": self._size,
            "reach": self._reach,
            "addresses": random.choice((3, 12)),
            "window": random.choice(_WINDOWS[self._is_aged :]),
            "limits": caps.shrunk(self._seed, self._is_aged) | random.choice(_PIECES),
            "days": True,
        }
        if self._stations:
            fleet["stations"] = len(self._stations)
        for _ in range(random.choice((1, 1, 2))):
            self._rage(random.uniform(8, 25))
            if random.random() < 0.5:
                self._lull()
            self._heal()
        used = self._used_backups
        return Plan(fleet, [s for s in self._steps if s.verb != "back_up" or s.args[1] in used])

    def _rage(self, span_s: float) -> None:
        random = self._random
        for machine in self._machines:
            self._do("checkpoint_every", machine, random.choice((2.0, 15.0)))
            self._load(machine)
        self._do("read", random.choice((0.3, 5.0)))
        self._do("name", self._clock.generator("names").choice((0.7, 5.0)))
        self._repeat(0.5, lambda: self._back_up(random.choice(self._machines)))
        self._repeat(3.0, lambda: self._do("sell") if self._retired else None)
        self._clock.run(random.choice((0.0, 3.0, 3.0)))
        chosen = self._kinds()
        victims = random.sample(self._machines, random.randint(2, len(self._machines)))

        def strike() -> None:
            machine, fault = random.choice(victims), random.choice(chosen)
            if machine in self._craft_at:
                self.struck[fault.__name__] += 1
                fault(machine)

        self._repeat(random.choice((0.3, 0.8, 2.0)), strike)
        self._clock.run(span_s + random.choice((0, 0, _RECHARGE_S)))
        self._round += 1
        self._do("calm")

    def _lull(self) -> None:
        for machine in self._machines:
            if self._random.random() < 0.7:
                self._do("boot", machine)
        self._do(*self._draw_cut(self._random.choice(self._machines)))
        self._do("lull")

    def _heal(self) -> None:
        order = self._random.sample(self._machines, len(self._machines))
        self._do("heal", order)
        staying = {self._craft_at[machine]: machine for machine in reversed(order)}
        self._craft_at = {machine: craft for craft, machine in staying.items()}
        self._bad_disks *= self._bad_disks > SURVIVED

    def _load(self, machine: int) -> None:
        choose = self._random.choice
        habits = {
            "parallel_feeds": choose((1, 1, 3)),
            "in_flight": choose((1, 4, MOST_IN_FLIGHT)),
            "is_loyal": choose((False, False, True)),
            "skips": choose((False, True)),
            "feed_churn": choose((0.0, 0.0, 0.1, 1.0)),
            "mishaps": choose((0.0, 0.03, 0.2)),
        }
        self._do("load", machine, choose((0.15, 0.5, 1.0, 8.0)), habits)

    def _kinds(self) -> list[Callable[[int], None]]:
        """Each seed has its own few kinds, so that rare pairs of them meet often."""
        kinds = [
            *(self.crash, self.crash_mid_step, self.power_cut, self.pause, self.move),
            *(self.partition, self.partition, self.flap, self.weather, self.disk_trouble),
            *(self.burst, self.censor, self.censor, self.recharge, self.model_trouble),
            *(self.retire, self.retire_an_island, self.add, self.move_folders),
        ]
        bad = [
            *(self.wipe, self.image, self.image, self.copy, self.clone, self.sink),
            *(self.restore_all, self.fork, self.fork, self.fork, self.damage),
        ]
        if self._is_aged:  # Many other faults would cut its long lives short.
            return [self.outlive] * 6 + self._random.sample(kinds + bad, 1)
        chosen = self._random.sample(kinds, self._random.randint(2, len(kinds)))
        return chosen + self._random.sample(bad, self._random.randint(1, 4))

    @property
    def _machines(self) -> list[int]:
        return sorted(self._craft_at)

    @property
    def _serving(self) -> list[int]:
        return [its for its in self._machines if self._craft_at[its] not in self._retired]

    def _do(self, verb: str, *args: object) -> None:
        self._steps.append(Step(round(self._clock.now, 3), verb, [*args]))

    def _do_after(self, delay_s: float, verb: str, *args: object) -> None:
        self._after(delay_s, partial(self._do, verb, *args))

    def _after(self, delay_s: float, event: Callable[[], object]) -> None:
        """The end of the round cancels it."""
        began = self._round
        self._clock.after(delay_s, lambda: began == self._round and event())

    def _repeat(self, mean_gap_s: float, event: Callable[[], object]) -> None:
        def again() -> None:
            event()
            self._repeat(mean_gap_s, event)

        self._after(self._random.expovariate(1 / mean_gap_s), again)

    def _span_s(self) -> float:
        return round(self._random.choice((0.05, 0.5, 2.0, 6.0)) * self._random.uniform(0, 2), 3)

    def _boot_soon(self, machine: int) -> None:
        self._do_after(self._span_s(), "boot", machine)

    def crash(self, machine: int) -> None:
        self._do("crash", machine)
        self._boot_soon(machine)

    def recharge(self, machine: int) -> None:
        """Off, or paused, for so long that all the others give it up."""
        span_s = round(_RECHARGE_S + self._random.uniform(0, 6), 3)
        if self._random.random() < 0.5:
            self._do("pause", machine, span_s)
        else:
            self._do("crash", machine)
            self._do_after(span_s, "boot", machine)

    def crash_mid_step(self, machine: int) -> None:
        self._do("crash_in_step", machine, self._random.randint(1, 120))
        self._do_after(self._random.uniform(1, 4), "boot", machine)

    def power_cut(self, _: int) -> None:
        if self._random.random() < 0.4:
            for machine in self._machines:
                self.crash(machine)

    def pause(self, machine: int) -> None:
        self._do("pause", machine, self._span_s())

    def move(self, machine: int) -> None:
        self._do("move", machine)
        self._boot_soon(machine)

    def _draw_cut(self, machine: int) -> _Cut:
        random, machines = self._random, self._machines
        ways = list(permutations(machines, 2))
        side = {other: random.randrange(2) for other in machines}
        match random.choice(("sides", "island", "one way", "bridged", "graph", "scatter")):
            case "sides":
                return "isolate", [other for other in machines if side[other]]
            case "island":
                return "isolate", sorted({machine, *random.sample(machines, random.randrange(3))})
            case "one way":
                return "cut", [[a, b] for a, b in ways if side[a] < side[b]]
            case "bridged":
                return "cut", [[a, b] for a, b in ways if side[a] != side[b] and a != machine != b]
            case "graph":
                order = random.sample(machines, len(machines))
                links = [{b, random.choice(order[:i])} for i, b in enumerate(order) if i]
                links += [{*pair} for pair in combinations(machines, 2) if random.random() < 0.3]
                return "cut", [[a, b] for a, b in ways if {a, b} not in links]
        return "cut", [[a, b] for a, b in ways if random.random() < 0.3]

    def partition(self, machine: int) -> None:
        self._cut_for([(self._draw_cut(machine), 2 * self._span_s())])

    def flap(self, machine: int) -> None:
        cut, period_s = self._draw_cut(machine), self._random.uniform(0.1, 1.5)
        self._cut_for([(cut, period_s), (_WHOLE, period_s)] * 5)

    def _cut_for(self, cuts: list[tuple[_Cut, float]]) -> None:
        self._cuts = mine = self._cuts + 1
        cut, span_s = cuts[0] if cuts else (_WHOLE, inf)
        self._do(*cut)
        if cuts:
            self._after(span_s, lambda: self._cut_for(cuts[1:]) if mine == self._cuts else None)

    def weather(self, _: int) -> None:
        choose = self._random.choice
        weather = {
            "delay_s": choose((0.001, 0.04, 0.2)),
            "jitter_s": choose((0.002, 0.05, 0.5)),
            "loss": choose((0.0, 0.02, 0.15, 0.5)),
            "repeats": choose((0.0, 0.3)),
            "stragglers": choose((0.0, 0.05, 0.3)),
        }
        self._do("weather", choose((weather, weather, {})))

    def censor(self, machine: int) -> None:
        """Loses whole kinds of message, which holds open windows that otherwise last a moment."""
        random = self._random
        salt, kinds = random.random(), [kind.__name__ for kind in get_args(wire.Message)]
        kinds.sort(key=lambda kind: Random(f"{salt} {kind}").random())  # A new one moves no other.
        self._do("censor", kinds[: random.randint(1, 5)], random.choice((None, machine)))
        self._censors = mine = self._censors + 1
        end = partial(self._do, "censor", [])
        self._after(1 + self._span_s(), lambda: end() if mine == self._censors else None)

    def disk_trouble(self, machine: int) -> None:
        is_full = self._random.random() < 0.3
        self._do("slow_disk", machine, self._random.choice((0.05, 0.4, 2.0)), is_full)
        self._do_after(2 * self._span_s(), "mend_disk", machine)

    def model_trouble(self, machine: int) -> None:
        self._do("fail_folds", machine, self._random.choice((0.0, 0.1, 0.5)))

    def burst(self, machine: int) -> None:
        self._do("burst", machine, *self._random.choice(((70, 1), (1, 32), (3, 8))))

    def _may_spoil(self, disks: int = 1) -> bool:
        return self._bad_disks + disks <= self._most_bad_disks

    def _spoil(self, verb: str, machine: int, *args: object) -> None:
        self._bad_disks += 1
        self._do(verb, machine, *args)

    def _back_up(self, machine: int) -> int:
        self._do("back_up", machine, backup := next(self._new_backup))
        self._backups[self._craft_at[machine]].append(backup)
        return backup

    def _old_disk(self, machine: int) -> int:
        """Any copy ever taken, so also one from a history that an earlier restore abandoned."""
        self._back_up(machine)
        backups = self._backups[self._craft_at[machine]]
        backup = self._random.choice(backups[self._random.choice((0, -3)) :])
        self._used_backups.add(backup)
        return backup

    def wipe(self, machine: int) -> None:
        if self._may_spoil():
            self._back_up(machine)
            self._spoil("wipe", machine)
            self._boot_soon(machine)

    def image(self, machine: int) -> None:
        if self._may_spoil():
            self._spoil("restore_image", machine, self._old_disk(machine))
            self._boot_soon(machine)

    def copy(self, machine: int) -> None:
        if self._may_spoil():
            self._spoil("restore_files", machine, self._old_disk(machine))
            self._boot_soon(machine)

    def damage(self, machine: int) -> None:
        """Its ledger or its checkpoint is gone, or is of another age than the other."""
        if self._may_spoil():
            other = self._random.choice((None, self._old_disk(machine)))
            self._spoil("damage", machine, other, self._random.choice(("ledger", "checkpoint")))
            self._boot_soon(machine)

    def fork(self, machine: int) -> None:
        """It saves on an island, forgets that, and goes on elsewhere. Its witnesses may go off."""
        random = self._random
        island = [other for other in random.sample(self._machines, 3) if other != machine]
        past, span_s = next(self._new_backup), random.uniform(1, 5)
        self._do("back_up", machine, past)

        def forget() -> None:
            forgetful = [
                m for m in (machine, *island[: random.randrange(3)]) if m in self._craft_at
            ]
            if self._may_spoil(len(forgetful)) and machine in forgetful:
                self._used_backups.add(past)
                self._spoil(random.choice(("restore_image", "restore_files")), machine, past)
                self._do("boot", machine)
                for other in forgetful[1:]:
                    random.choice((self.wipe, self.image))(other)
            if island[-1] in self._craft_at:
                random.choice((self.recharge, self.retire, self.pause))(island[-1])

        self._cut_for(
            [(("isolate", [machine, *island]), span_s), (("isolate", island), 2 * span_s)]
        )
        self._after(span_s, forget)
        for _ in range(6):
            self._do_after(random.uniform(0, 3 * span_s), "submit", machine)

    def outlive(self, machine: int) -> None:
        """It saves on many feeds, perhaps on an island, loses its disk, and does the same again
        before its keepers are back. With small caps, each of those stands for years."""
        random, machines = self._random, self._machines
        keepers = [other for other in random.sample(machines, 3) if other != machine][:2]
        span_s = random.uniform(4, 8)
        if self._clock.now < self._living_until:
            return
        self._living_until = self._clock.now + 3 * span_s

        def lose() -> None:
            if machine in self._craft_at:
                self.wipe(machine)
                self._do("boot", machine)
                self._do("churn", machine, random.choice((2, 60, 60)))

        first: _Cut = "isolate", [machine, *keepers]
        if random.random() < 0.5:
            far = [other for other in machines if other not in first[1]]
            first = "cut", [way for other in far for way in ([machine, other], [other, machine])]
        self._cut_for([(first, span_s), (("isolate", keepers), 2 * span_s)])
        self._do("churn", machine, random.choice((2, 60, 60)))
        self._after(span_s, lose)

    def restore_all(self, _: int) -> None:
        """From copies of mixed ages. A few were only off, and turn up later as they were."""
        random = self._random
        if self._may_spoil(len(self._machines)) and random.random() < 0.5:
            ways = random.choice(([self.copy], [self.image], [self.copy, self.image, self.wipe]))
            for machine in self._machines:
                (random.choice(ways) if random.random() < 0.85 else self.recharge)(machine)

    def move_folders(self, machine: int) -> None:
        random, machines = self._random, self._machines
        for moved in (machine, *random.sample(machines, random.choice((0, 2, len(machines))))):
            self._do("move_folder", moved)
            self._boot_soon(moved)

    def clone(self, machine: int) -> None:
        craft = self._craft_at[machine]
        if self._may_spoil() and [*self._craft_at.values()].count(craft) < _MAX_COPIES:
            self._spoil("clone", machine, self._old_disk(machine), copy := next(self._new_machine))
            self._craft_at[copy] = craft

    def _may_spare(self, leaving: list[int]) -> bool:
        """On a ring of radios, each that stays must keep neighbours on both sides."""
        serving, craft_at = self._serving, self._craft_at
        staying = {craft_at[its] for its in serving} - {craft_at[its] for its in leaving}
        least = self._crafts - 3 if self._reach and self._crafts > _MAX_CRAFT else 3
        can_save = len(staying.difference(self._stations)) >= 3
        return can_save and len(staying) >= least and all(its in serving for its in leaving)

    def retire(self, machine: int) -> None:
        """It may be off, and hear of it much later."""
        if self._may_spare([machine]):
            if self._random.random() < 0.5:
                self.recharge(machine)
            self._retire("retire", machine, self._random.choice(self._machines))

    def _retire(self, verb: str, machine: int, told: int) -> None:
        self._retired.add(self._craft_at[machine])
        stand_in = self._random.choice((None, self._random.choice(self._serving)))
        self._do(verb, machine, told, stand_in)

    def retire_an_island(self, machine: int) -> None:
        """Which goes on saving."""
        random = self._random
        island = [*dict.fromkeys((machine, *random.sample(self._serving, random.randint(1, 3))))]
        if self._may_spare(island):
            self._cut_for([(("isolate", island), 3 + 2 * self._span_s())])
            for leaving in island:
                self._retire("retire", leaving, random.choice(self._serving))

    def sink(self, machine: int) -> None:
        """Or it is stolen, and runs on."""
        if self._may_spoil() and self._may_spare([machine]):
            self._bad_disks += 1
            verb = self._random.choice(("steal", "sink"))
            told = self._random.choice(
                [m for m in self._serving if m != machine or verb == "steal"]
            )
            self._retire(verb, machine, told)
            if verb == "sink":
                del self._craft_at[machine]

    def add(self, _: int) -> None:
        if self._crafts < _MAX_CRAFT and self._random.random() < 0.5:
            self._do("add", machine := next(self._new_machine))
            self._craft_at[machine], self._crafts = self._crafts, self._crafts + 1
            self._load(machine)
