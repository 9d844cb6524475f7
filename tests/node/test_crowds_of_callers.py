"""A crowd of TLS callers leaves no memory behind."""

import asyncio
import ssl
from contextlib import ExitStack, closing
from http.client import HTTPSConnection
from unittest.mock import AsyncMock, Mock

import psutil
import pytest
from calls import eventually
from yarl import URL

from wakemap.lab.launcher import LocalFleet
from wakemap.node.api import server


@pytest.mark.parametrize(("crowd", "sweeps"), [(99, 0), (100, 3), (350, 3)])
def test_memory_is_given_back_after_a_crowd_has_left(monkeypatch, crowd, sweeps):
    monkeypatch.setattr(server.memory, "give_back", give_back := Mock())
    monkeypatch.setattr(server.asyncio, "sleep", AsyncMock(side_effect=[None] * 9 + [EOFError]))
    connections, callers = server._Connections(), [Mock(kind=None) for _ in range(crowd)]
    for caller in callers:
        connections.add(caller)
    for caller in callers:
        connections.remove(caller)
    assert not give_back.called  # Their buffers are not yet free.
    with pytest.raises(EOFError):
        asyncio.run(connections.sweep())
    assert give_back.call_count == sweeps


@pytest.mark.long
def test_bursts_of_callers_do_not_ratchet_a_crafts_memory_up(tmp_path):
    def ask(stack):
        caller = stack.enter_context(closing(HTTPSConnection(api.host, api.port, context=tls)))
        caller.request("GET", "/healthz", headers={"Padding": "x" * 30_000})
        return caller.getresponse().read()

    with LocalFleet(tmp_path, 3) as fleet:
        craft, api = fleet.running.craft[0], URL(fleet.running.craft[0].api)
        fleet.kill(0)
        craft.command.extend(["--tls", str(tmp_path / "bundles" / craft.name / "api.pem")])
        fleet.start(0)
        tls = ssl.create_default_context(cafile=tmp_path / "ca.pem")
        tls.check_hostname = False
        with ExitStack() as stack:
            eventually(lambda: ask(stack))
        before = psutil.Process(fleet.pid(0)).memory_info().rss
        with ExitStack() as staying:
            for _ in range(8):
                with ExitStack() as stack:
                    for _ in range(800):
                        ask(stack)
                    ask(staying)
            eventually(lambda: psutil.Process(fleet.pid(0)).memory_info().rss < before + 60e6, 20)
