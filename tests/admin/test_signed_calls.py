"""Nothing that a command sends to one craft commands another, or the same one again."""

import asyncio
import json
from base64 import b64decode, b64encode

import pytest
from admin.test_fleet_life import run
from calls import call

from wakemap import credentials
from wakemap.admin.authority import Authority
from wakemap.admin.calls import Calls
from wakemap.area import Area
from wakemap.client import Attempt, Endpoint
from wakemap.node import challenges
from wakemap.node.inputs import Decree

PATH, KEY = "/v1/roster", bytes(32)


@pytest.mark.long
def test_no_key_that_a_command_has_sent_works_afterwards(fleet, monkeypatch):
    sent, really_call = set(), Endpoint.call

    def noting(endpoint, *arguments):
        sent.add(endpoint.headers["Authorization"].removeprefix("Bearer "))
        return really_call(endpoint, *arguments)

    monkeypatch.setattr(Endpoint, "call", noting)
    assert run("keys", fleet.folder).exit_code == 0 and sent
    signing_key = b64decode(json.loads((fleet.folder / "fleet.json").read_text())["signing_key"])
    sent.add(credentials.sign(signing_key, b"administer", b"").hex())  # As 0.7.0 sent it.
    statuses = {call(its.api, "GET", PATH, key)[0] for its in fleet.running.craft for key in sent}
    assert statuses == {401}


@pytest.mark.long
def test_a_proof_holds_for_one_decree_at_one_craft(fleet):
    authority, (api, other, *_) = Authority(fleet.folder), (c.api for c in fleet.running.craft)
    decree = Decree(authority.signed_roster())
    body = {"roster": b64encode(decree.roster).decode()}

    def proof(signed):
        challenge = call(api, "GET", PATH, challenges.ASKING)[1]["challenge"]
        return authority.prove(b64decode(challenge), signed)

    assert call(api, "PUT", PATH, proof(decree), body | {"discard": True})[0] == 401
    assert call(api, "PUT", PATH, proof(None), body)[0] == 401
    key = proof(decree)
    assert [call(at, "PUT", PATH, key, body)[0] for at in (other, api, api)] == [401, 200, 401]


def test_a_proof_lapses_in_a_minute_and_with_its_boot():
    now = [0.0]
    craft, rebooted = (
        challenges.Challenges(credentials.public_key(KEY), 0, lambda: now[0]) for _ in range(2)
    )
    first, second = (challenges.prove(KEY, craft.give(), None) for _ in range(2))
    assert not rebooted.spend(first)
    assert not craft.spend(challenges.prove(KEY, b"short", None))
    assert not craft.spend(challenges.prove(b"x" * 32, craft.give(), None))
    assert craft.spend(first)(None)
    now[0] = 61
    assert not (craft.spend(first) or craft.spend(second))


def test_a_challenge_that_is_passed_on_from_another_craft_is_not_signed(tmp_path, monkeypatch):
    authority, signed_for = Authority.create(tmp_path, 3, Area(), list("abc")), []
    first = challenges.Challenges(b"", 0, float)

    async def answer(endpoint, method, path, *_):
        if challenges.ASKING not in endpoint.headers["Authorization"]:
            signed_for.append(endpoint.api)
        return Attempt(endpoint.api, method, path, 0, 0, 401, {"challenge": first.give()})

    monkeypatch.setattr(Endpoint, "call", answer)
    asyncio.run(Calls(authority).attempts([its.api for its in authority.listed_craft()]))
    assert signed_for == ["https://a:7400"]
