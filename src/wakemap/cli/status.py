"""`wakemap status`: the fleet's counts, as one craft knows them."""

import asyncio
from collections.abc import Iterator, Sequence

import click

from wakemap.cli import _ask, _health
from wakemap.client import Attempt, Unavailable, session, shapes
from wakemap.replies import LOSSES


@click.command()
@_ask.options("operator")
@_ask.json_option
def command(target: _ask.Target, as_json: bool) -> None:
    """Show the fleet's exact counts, and how each craft, its link and its receiver fare.

    Exits 1 if no craft can answer, and says what a recovering craft waits for.
    """
    health, unsaving = asyncio.run(_poll(target))
    recovering = {n: who for n, a in health.items() if (who := a.reply.get("waiting_for"))}
    refusing = {
        name: attempt.reply.get("error", "")
        for name, attempt in health.items()
        if attempt.status == 503 and name not in recovering
    }
    troubles = [*_recovery(recovering), *(("Not ready", f"{n}: {e}") for n, e in refusing.items())]
    for why in sorted({*unsaving.values()}):
        names = _names([name for name, its in unsaving.items() if its == why])
        troubles.append(("Not saving", f"{names}: {why}"))
    silent = [name for name, attempt in health.items() if not attempt.status]
    healthy = [name for name, attempt in health.items() if attempt.status == 200]
    local = {
        "recovering": recovering,
        "not_ready": refusing,
        "not_saving": unsaving,
        "no_answer": silent,
    }
    try:
        with target.only(healthy or health).operator(patience_s=0) as operator:
            status, members = operator.status(), operator.read("/v1/fleet")["craft"]
    except Unavailable as error:
        if as_json:
            _ask.print_json(error.reply | local)
        else:
            _print(troubles)
        raise
    if as_json:
        _ask.print_json(status | local | {"members": members})
    else:
        _print([*_summary(status).items(), *troubles])
        if retired := {name for who in recovering.values() for name in who} & {*status["retired"]}:
            advice = "must hand over. If one never can, retire it with --stolen."
            _print([("Awaited", f"{_names([*retired])} {advice}")])
        _print([("Remedy", advice) for advice in _health.remedies(members, recovering)])
        _print([("No answer", _names(silent))] if silent else [])
        _print([("Warning", doubt) for doubt in _health.warnings(members)])
        _health.print_table(members)


async def _poll(target: _ask.Target) -> tuple[dict[str, Attempt], dict[str, str]]:
    """Each craft's reply, and the causes of those that refuse batches."""
    async with session(target.ca) as http:
        health = await target.survey(http, "/healthz", timeout_s=2)
        unsaving = {n: why for n, a in health.items() if (why := a.reply.get("refuses_batches"))}
        # Only the status says why a craft is not ready.
        unready = target.only(name for name, attempt in health.items() if attempt.status == 503)
        return health | await unready.survey(http, "/v1/status", timeout_s=2), unsaving


def _recovery(recovering: dict[str, list[str]]) -> list[tuple[str, str]]:
    return [
        ("Recovering", f"{name} waits for {_names(waiting)}")
        for name, waiting in recovering.items()
    ]


def _summary(status: shapes.Status) -> dict[str, str]:
    area = status["area"]
    return {
        "Answered by": status["craft"],
        "Area": f"{area['width_m'] / 1000:g} x {area['height_m'] / 1000:g} km, "
        f"centre {area['lon']:g},{area['lat']:g} (lon,lat)",
        "Measurements": f"{status['measurements']:,}",
        "Batches": f"{status['batches']:,}",
        "Streams": f"{len(status['version']):,}",
        "Digest": status["digest"],
        "Unreachable": _names(status["unreachable"]),
        "Retired": _names(status["retired"]),
        **({"On the air": f"{share:.2%} of the time"} if (share := status.get("on_air")) else {}),
        **dict(_losses(status)),
    }


def _losses(status: shapes.Status) -> Iterator[tuple[str, str]]:
    off_map = status.get("off_map", {})
    rows = [f"{count:,} rows of {name}" for name, count in sorted(off_map.items())]
    found = {
        "off_map": rows,
        "coarse": status.get("coarse", []),
        "left_out": status.get("left_out", []),
    }
    for field, (title, sentence) in LOSSES.items():
        if found[field]:
            yield title, sentence.format(craft=_names(found[field]))


def _print(lines: Sequence[tuple[str, str]]) -> None:
    for name, value in lines:
        click.echo(f"{name:<14}{value}")


def _names(names: Sequence[str]) -> str:
    return ", ".join(sorted(names)) + f" ({len(names)})" * (len(names) > 3) or "none"
