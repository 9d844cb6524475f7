"""How often an ordinary day would raise an event, and a closure would not.

Give it a running fleet with a station, which has been fed New York's week in that time zone. With
one week there is no second like weekday, so the four whole working days stand in for each other,
and so do Saturday and Sunday.
"""

from collections import Counter
from itertools import permutations
from pathlib import Path

import click
import numpy as np

from wakemap import changes
from wakemap.cli._places import area_of
from wakemap.client import Operator

BLANK = {"hours": 0, "watched": 0, "missing": []}


def told(weeks):
    """Each week is the days that it begins with."""
    days = [day for week in weeks for day in (*week, *[BLANK] * (7 - len(week)))]
    return any(change.day is day for change in changes.changes(days) for day in weeks[-1])


def emptied(day):
    """With the margins that a station gives such a day."""
    unit = 1 / max(day["hours"], 1)
    if "vessels" in day:
        return day | {"vessels": 0, "margin": (0, 0.3 * unit)}
    return day | {"rightward": 0, "leftward": 0, "margins": {"": (0, 2 * unit)}}


def random_places(operator, count, seed):
    """Gates of 0.5 to 3 km and squares of 1 to 4 km, around points drawn by traffic."""
    draw, area = np.random.default_rng(seed), area_of(operator)
    cells = operator.past_density("2020-12-01", "2020-12-06", columns=150, rows=150)
    share = np.sqrt(cells["densities"])
    for number, at in enumerate(draw.choice(len(share), count, p=share / share.sum())):
        centre = complex(*area.to_xy(cells["lon"][at % 150], cells["lat"][at // 150]))
        reach = draw.uniform(250, 1500) * np.exp(2j * np.pi * draw.random())
        points = centre + reach * np.array([2, 2j, -2, -2j] if number % 2 else [1, -1])
        yield "zone" if number % 2 else "gate", {"x": points.real, "y": points.imag}


@click.command()
@click.argument("fleet", type=Path)
@click.option("--places", "count", default=400)
@click.option("--seed", default=188400)
def main(fleet, count, seed):
    tried, false, found = Counter(), Counter(), Counter()
    with Operator.of_fleet(fleet) as operator:
        for kind, points in random_places(operator, count, seed):
            ask = operator.past_gate if kind == "gate" else operator.past_zone
            days = ask("2020-12-01", "2020-12-06", "day", **points)["periods"]
            for name, same, weeks, running in (
                ("a working day against one", days[:4], 2, 1),
                ("a working day against three", days[:4], 4, 1),
                ("two working days against one each", days[:4], 2, 2),
                ("a day of the weekend against one", days[4:], 2, 1),
            ):
                for order in permutations(same, weeks * running):
                    *like, last = (order[week::weeks] for week in range(weeks))
                    tried[kind, name] += 1
                    false[kind, name] += told([*like, last]) / running
                    found[kind, name] += told([*like, [*map(emptied, last)]])
    for key, days in tried.items():
        print(
            f"{key[0]}, {key[1]}: {140 * false[key] / days:.2f} false events a week for twenty"
            f" places; a closure is told at {found[key] / days:.0%}"
        )


if __name__ == "__main__":
    main()
