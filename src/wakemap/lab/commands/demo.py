"""`wakemap demo`: the whole system on one machine, in about a minute."""

import os
import secrets
import signal
import sys
import tempfile
import threading
import time
import webbrowser
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import click

from wakemap.area import KNOT_M_S
from wakemap.cli._options import count
from wakemap.errors import WakemapError
from wakemap.lab.demo import MIN_CRAFT, SEED, Demo, Result, craft_for_this_machine


@click.command()
@count("--craft", MIN_CRAFT, 1000, "How many craft to run.  [default: as suits this machine]")
@count("--seed", 0, None, "Another estuary.", default=SEED)
@click.option("--moving", is_flag=True, help="The craft patrol their sectors, and land at docks.")
@click.option(
    "--open/--no-open",
    "open_map",
    default=True,
    help="Open the map in a browser, if there is a screen.",
)
@click.option(
    "--stay/--exit",
    default=lambda: sys.stdout.isatty(),
    show_default="only at a terminal",
    help="After the verdict, keep the map live until Ctrl-C.",
)
@count("--speed", 1, 6, "Play this many times as fast.", default=1)
def command(
    craft: int | None, seed: int, moving: bool, open_map: bool, stay: bool, speed: int
) -> None:
    """Run a fleet on simulated vessels, through a partition, a new lane and the merge.

    Exits 1 if the oracle finds a miscount or craft that disagree.
    """
    for ending in signal.SIGTERM, signal.SIGHUP:
        signal.signal(ending, signal.default_int_handler)
    craft, started_s = craft or craft_for_this_machine(), time.monotonic()

    def say(text: str) -> None:
        click.echo(click.style(f"{time.monotonic() - started_s:4.0f} s  ", dim=True) + text)

    say(f"Starting {craft} craft and a shore station, each its own process.")
    try:
        with (
            tempfile.TemporaryDirectory(prefix="wakemap-demo-") as folder,
            Demo(Path(folder), craft, seed, say, moving) as demo,
        ):
            west, east = demo.maps
            click.echo(f"\n  The map:        {click.style(west, bold=True)}")
            click.echo(f"  From the east:  {east}")
            click.echo(f"  In a terminal:  wakemap patterns --fleet {demo.folder}\n")
            if open_map and _has_screen():
                threading.Thread(target=_show, args=(west,), daemon=True).start()
            _report(demo.play(speed))
            if stay:
                demo.sail_on()
            else:
                click.echo("Stopping the fleet. With --stay, the map stays live.")
    except KeyboardInterrupt:
        click.echo("\nThe fleet has stopped.")


def _show(url: str) -> None:
    """All users can see a browser's arguments. So they hold no key, but a link that works once."""
    ticket, is_used = f"/{secrets.token_urlsafe()}", threading.Event()

    class Redirect(BaseHTTPRequestHandler):
        timeout = 5  # A browser may open a connection to spare.

        def do_GET(self) -> None:
            self.send_response_only(302 if self.path == ticket else 404)
            if self.path == ticket:
                is_used.set()
                self.send_header("Location", url)
            self.end_headers()

        def log_message(self, *_: object) -> None:
            pass

    with HTTPServer(("127.0.0.1", 0), Redirect) as server:
        link = f"http://127.0.0.1:{server.server_port}{ticket}"
        threading.Thread(target=webbrowser.open, args=(link,), daemon=True).start()
        while not is_used.is_set():
            server.handle_request()


def _has_screen() -> bool:
    """Without one, `webbrowser` would start a text browser over the story."""
    return sys.platform == "darwin" or bool(os.getenv("DISPLAY") or os.getenv("WAYLAND_DISPLAY"))


def _report(result: Result) -> None:
    oracle, verdict, score = result.oracle, result.verdict, result.score
    if verdict.problems:
        raise WakemapError("The oracle's verdict: FAILED\n  " + "\n  ".join(verdict.problems))
    click.secho("\nThe oracle's verdict: every saved batch is counted exactly once.", bold=True)
    saved = f"{oracle.batches:,} batches of {oracle.measurements:,} measurements were saved"
    unsaved = [f"{n:,} {state}" for state, n in oracle.states.items() if state != "saved"]
    _finding(True, "Counts", f"{', '.join([saved, *unsaved])}; all {verdict.craft} craft agree")
    _finding(
        True,
        "Replicas",
        f"identical patterns and posteriors, {verdict.converged_s:.1f} s after the last batch",
    )
    (west, east), (joined, also) = result.lane_apart, result.lane_joined
    merged = joined is not None and joined == also
    apart = f"{west or 'unlisted'} in the west and {east or 'unlisted'} in the east"
    _finding(merged, "New lane", f"{apart}, now {f'{joined} everywhere' if merged else 'unlisted'}")
    _finding(
        score.exact,
        "Patterns",
        f"{score.listed} listed, matching {score.matched} of the {score.true_patterns} hidden ones;"
        f" velocity error {score.rmse_m_s / KNOT_M_S:.2f} kn RMS",
    )
    click.echo()


def _finding(good: bool, subject: str, text: str) -> None:
    mark = click.style("ok  ", fg="green") if good else click.style("MISS", fg="yellow")
    click.echo(f"  {mark}  {subject:<9} {text}")
