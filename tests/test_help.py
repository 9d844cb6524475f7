"""`wakemap --help` lists the commands as they describe themselves, and imports none."""

import subprocess
import sys

import click
import pytest

from wakemap import cli


@pytest.mark.long
def test_the_list_is_that_of_the_commands_themselves():
    context, listed, loaded = (
        click.Context(cli._wakemap),
        click.HelpFormatter(),
        click.HelpFormatter(),
    )
    cli._wakemap.format_commands(context, listed)
    click.Group.format_commands(cli._wakemap, context, loaded)
    assert "Send a file" in listed.getvalue()
    assert listed.getvalue() == loaded.getvalue()


def test_it_needs_no_numpy():
    words = sys.executable, "-X", "importtime", "-m", "wakemap", "--help"
    done = subprocess.run(words, capture_output=True, text=True, check=True)
    assert "click" in done.stderr
    assert "numpy" not in done.stderr
