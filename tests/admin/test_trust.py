"""What browsers and programs trust, checked by OpenSSL against the craft's certificates."""

import asyncio
import json
import os
import shutil
import socket
import ssl
import subprocess
from base64 import b64encode
from contextlib import AsyncExitStack, suppress
from itertools import product
from math import inf
from pathlib import Path

import pytest
from admin.commands import run
from aiohttp import ClientError, ClientSession, web
from calls import eventually
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, pkcs12
from machines import WAKEMAP, Machines

from wakemap.admin import certificates
from wakemap.admin.authority import Authority
from wakemap.admin.publish import changing
from wakemap.area import Area
from wakemap.client import AsyncOperator, Endpoint, Target, _trust, session
from wakemap.client._trust import Connector, Timing
from wakemap.credentials import CRAFT_HEADER
from wakemap.errors import WakemapError
from wakemap.fleet import Running


def serving(pem):
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(pem)
    return context


def timed_session(ca, timing):
    return ClientSession(connector=Connector(ca and Path(ca), timing))


def as_any_program(ca):
    return ssl.create_default_context(cafile=ca)


def as_wakemap(ca):
    return _trust.context(x509.load_pem_x509_certificates(Path(ca).read_bytes()))


def trusts(ca, pem, host, read=as_any_program):
    context = read(ca)
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = context.wrap_bio(down, up, server_hostname=host)
    for end in (client, serving(pem).wrap_bio(up, down, server_side=True)):
        with suppress(ssl.SSLWantReadError):
            end.do_handshake()
    try:
        client.do_handshake()
    except ssl.SSLCertVerificationError:
        return False
    return True


@pytest.mark.parametrize("file", ["browser.pem", "ca.pem"])
@pytest.mark.parametrize(
    "hosts", [["boats", "Boat-b", "pilot.boat-b"], ["boats", "10.7.0.2", "fd07::3"]]
)
def test_a_browser_trusts_the_fleets_hosts_and_no_other_site(tmp_path, hosts, file):
    fleet = Authority.create(tmp_path, 3, Area(), hosts)
    browser, forged = tmp_path / file, tmp_path / "forged.pem"
    for craft, host in enumerate(hosts):
        assert trusts(browser, fleet.bundle_folder(craft) / "api.pem", host)
    held = json.loads((tmp_path / "fleet.json").read_text())
    for site in ("bank.example", "bank.boats", "192.0.2.1", "2001:db8::1"):
        forged.write_bytes(
            certificates.for_craft(held["fleet"], held["tls_key"], "craft-000", site)
        )
        assert trusts(fleet.ca, forged, site, as_wakemap)
        assert not trusts(browser, forged, site)


def test_any_host_can_be_added_and_a_retired_craft_is_refused_even_at_a_reused_host(tmp_path):
    fleet = Authority.create(tmp_path, 3, Area(), ["boat-a", "boat-b", "boat-c"])
    first_ca = shutil.copy(fleet.ca, tmp_path / "first.pem")
    for host in ("far.example.org", "boat-a"):
        fleet.provision(fleet.add(None, host))
    fleet.retire(0)
    fleet.save()
    retired, far, heir = (fleet.bundle_folder(craft) / "api.pem" for craft in (0, 3, 4))
    assert trusts(first_ca, far, "far.example.org", as_wakemap)
    for ca, read in product((fleet.ca, tmp_path / "browser.pem"), (as_any_program, as_wakemap)):
        assert trusts(ca, far, "far.example.org", read) and trusts(ca, heir, "boat-a", read)
        assert not trusts(ca, retired, "boat-a", read)


def test_wakemap_trusts_only_the_fleets_key_and_only_at_the_host_that_it_has_signed(tmp_path):
    fleet = Authority.create(tmp_path, 3, Area(), ["boat-a", "boat-b", "boat-c"])
    held, forged = json.loads((tmp_path / "fleet.json").read_text()), tmp_path / "forged.pem"
    forged.write_bytes(
        certificates.for_craft(held["fleet"], certificates.new_key(), "craft-000", "boat-a")
    )
    assert not trusts(fleet.ca, forged, "boat-a", as_wakemap)
    assert not trusts(fleet.ca, fleet.bundle_folder(1) / "api.pem", "boat-a", as_wakemap)


def test_a_craft_may_take_the_host_that_a_retired_one_was_named_after(tmp_path):
    fleet = Authority.create(tmp_path, 3, Area())
    fleet.retire(fleet.add("tender", "tender"))
    fleet.save()
    ca = shutil.copy(fleet.ca, tmp_path / "then.pem")
    fleet.provision(heir := fleet.add(None, "tender"))
    fleet.save()
    assert trusts(ca, fleet.bundle_folder(heir) / "api.pem", "tender", as_wakemap)
    assert trusts(fleet.ca, fleet.bundle_folder(heir) / "api.pem", "tender")


def test_a_session_leaves_a_craft_that_is_retired_meanwhile_and_believes_no_forgery(tmp_path):
    fleet = Authority.create(tmp_path, 4, Area(), ["127.0.0.1"] * 4)
    old_ca = shutil.copy(fleet.ca, tmp_path / "old.pem")
    held = json.loads((tmp_path / "fleet.json").read_text())
    served = [
        certificates.of_retired(held["fleet"], certificates.new_key(), ["craft-001"]),
        b"",
    ]

    async def start(stack, craft):
        async def answer(request):
            if request.path == "/ca.pem":
                assert "Authorization" not in request.headers
                return web.Response(body=served[craft])
            return web.json_response({"craft": craft})

        await (runner := web.ServerRunner(web.Server(answer))).setup()
        stack.push_async_callback(runner.cleanup)
        tls = serving(fleet.bundle_folder(craft) / "api.pem")
        await web.TCPSite(runner, "127.0.0.1", 0, ssl_context=tls).start()
        return f"https://127.0.0.1:{runner.addresses[0][1]}"

    async def scenario():
        async with AsyncExitStack() as stack:
            apis = [await start(stack, craft) for craft in (0, 1)]
            http = timed_session(old_ca, Timing(ask_every_s=0, first_wait_s=30))
            operator = AsyncOperator(await stack.enter_async_context(http), apis, "key")
            assert await operator.status() == {"craft": 0}
            fleet.retire(0)
            served[1] = fleet.roster().ca.encode()
            assert await operator.status() == {"craft": 1}

    asyncio.run(scenario())


@pytest.mark.long
def test_commands_refuse_a_craft_that_never_heard_of_its_retirement(tmp_path):
    hosts = "10.7.0.1", "10.7.0.2", "10.7.0.3"
    with Machines(tmp_path) as lan:
        for machine, host in enumerate(hosts):
            lan.address(machine, host)
        lan.init(",".join([*hosts, "10.7.0.4"]))
        lan.start(0, 1, 2)
        lan.joins(*hosts)
        old_ca = shutil.copy(lan.fleet / "ca.pem", tmp_path)
        lan.sh(
            0,
            "nft 'add table ip t; add chain ip t in { type filter hook input priority 0; };"
            " add rule ip t in udp dport 7403 drop'",
        )
        stolen, sound = (("--api", f"https://{host}:7400") for host in hosts[:2])

        def asked(ca, *apis):
            key = "--key-file", lan.fleet / "operator.key"
            done = lan.wakemap("patterns", "--json", "--ca", ca, *key, *apis)
            return done.returncode, done.stderr

        def reads_at_the_stolen_craft():
            metrics = lan.at_hub(lambda: stolen_craft.get("/metrics"))[1].decode()
            return [line for line in metrics.splitlines() if 'calls_total{route="/v1/pat' in line]

        stolen_craft = lan.caller(hosts[0])
        assert lan.wakemap("retire", lan.fleet, "craft-000", *sound).returncode == 0
        for ca in (old_ca, lan.fleet / "ca.pem"):
            assert asked(ca, *stolen, *sound) == (0, "")
        assert reads_at_the_stolen_craft() == []
        code, warning = asked(old_ca, *stolen)  # Nothing could tell this client.
        assert (code, warning.partition(" from ")[0]) in [(0, ""), (0, "craft-000 is cut off")]
        assert reads_at_the_stolen_craft() != []


@pytest.mark.parametrize(
    ("name", "host"), [("heron", None), ("a.heron", None), ("egret", "HERON"), ("egret", "a.heron")]
)
def test_no_craft_is_added_that_clients_would_take_for_a_retired_one(tmp_path, name, host):
    fleet = Authority.create(tmp_path, 3, Area())
    fleet.retire(fleet.add("Heron", "10.0.0.4"))
    with pytest.raises(WakemapError, match="named Heron"):
        fleet.add(name, host)


@pytest.mark.parametrize("trusted_by", ["ca.pem", "this machine"])
@pytest.mark.long
def test_commands_reach_a_craft_that_serves_its_own_certificate(tmp_path, trusted_by):
    fleet = Authority.create(tmp_path / "fleet", 3, Area(), ["127.0.0.1"] * 3)
    harbour = Authority.create(tmp_path / "harbour", 3, Area(), ["127.0.0.1"] * 3)
    with socket.create_server(("", 0)) as free:
        at = f"127.0.0.1:{free.getsockname()[1]}"
    options = "--api", at, "--peer", at, "--tls", harbour.bundle_folder(0) / "api.pem"
    node = *WAKEMAP, "node", fleet.bundle_folder(0), "--data", fleet.data_folder(0), *options

    def keys(**environment):
        command = *WAKEMAP, "keys", fleet.folder, "--new", "sensor", "--api", f"https://{at}"
        return subprocess.run(command, capture_output=True, text=True, env=os.environ | environment)

    with subprocess.Popen(node) as craft:
        try:
            eventually(lambda: "append its authority" in keys().stderr)
            if trusted_by == "ca.pem":
                fleet.ca.write_bytes(fleet.ca.read_bytes() + harbour.ca.read_bytes())
                assert [keys().returncode, keys().returncode] == [0, 0]
            else:
                assert keys(SSL_CERT_FILE=str(harbour.ca)).returncode == 0
        finally:
            craft.kill()


def test_a_host_may_end_in_a_dot(tmp_path):
    fleet = Authority.create(tmp_path, 3, Area(), ["boat-a.", "boat-b.", "boat-c."])
    for ca in (fleet.ca, tmp_path / "browser.pem"):
        assert trusts(ca, fleet.bundle_folder(0) / "api.pem", "boat-a")


def test_ca_pem_vouches_for_no_other_website(tmp_path):
    fleet = Authority.create(tmp_path, 3, Area(), ["boat-a", "boat-b", "boat-c"])
    held = json.loads((tmp_path / "fleet.json").read_text())
    forged = certificates.for_craft(held["fleet"], held["tls_key"], "bank", "bank.example.org")
    (tmp_path / "forged.pem").write_bytes(forged)
    assert not trusts(fleet.ca, tmp_path / "forged.pem", "bank.example.org")
    fleet.retire(fleet.add(None, None))
    (served := tmp_path / "served.pem").write_text(fleet.roster().ca)
    assert not trusts(served, tmp_path / "forged.pem", "bank.example.org")


def der(pem):
    return x509.load_pem_x509_certificate(pem.read_bytes()).public_bytes(Encoding.DER)


async def stand_in(stack, pem, news=bytes, shows=b"", host=None, late_s=0):
    async def answer(request):
        if request.path == "/ca.pem":
            await asyncio.sleep(late_s)
            return web.Response(body=news(), headers={CRAFT_HEADER: b64encode(shows).decode()})
        if request.path != "/v1/watch":
            return web.json_response({})
        await (stream := web.StreamResponse()).prepare(request)
        while True:
            await stream.write(b":\n\n")
            await asyncio.sleep(0.02)

    await (runner := web.ServerRunner(web.Server(answer), shutdown_timeout=0.1)).setup()
    stack.push_async_callback(runner.cleanup)
    await web.TCPSite(runner, host or "127.0.0.1", 0, ssl_context=serving(pem)).start()
    return f"https://{host or 'localhost'}:{runner.addresses[0][1]}"


@pytest.mark.parametrize("retired", ["localhost", "tender"])
@pytest.mark.parametrize("shows", ["its own", "none", "a member's", "a forgery", "the heir's"])
def test_under_another_authority_only_the_heir_is_trusted_at_a_retired_crafts_host(
    tmp_path, monkeypatch, shows, retired
):
    fleet, key = Authority.create(tmp_path, 3, Area(), list("abc")), certificates.new_key()
    fleet.provision(fleet.add(retired, "localhost"))
    fleet.retire(3)
    fleet.provision(fleet.add(None, "localhost"))
    fleet.save()
    monkeypatch.setattr(certificates, "AUTHORITY_TITLE", "harbour ")
    (pem := tmp_path / "own.pem").write_bytes(certificates.for_craft("IT", key, "localhost", None))
    with fleet.ca.open("ab") as ca:
        ca.write(certificates.for_programs("IT", key, {}, ["localhost"]))
    crafts = {"its own": 3, "a member's": 0, "the heir's": 4}
    shown = {name: der(fleet.bundle_folder(craft) / "api.pem") for name, craft in crafts.items()}
    shown |= {"none": b"", "a forgery": der(pem)}

    async def scenario():
        async with AsyncExitStack() as stack, session(fleet.ca) as http:
            api = await stand_in(stack, pem, shows=shown[shows])
            return await Endpoint(http, api, "key").call("GET", "/v1/status", 30)

    async def is_ever_answered_sooner_than_a_check():
        async with AsyncExitStack() as stack, session(fleet.ca) as http:
            api = await stand_in(stack, pem, shows=shown[shows], late_s=0.6)
            for _ in range(20 if shows == "the heir's" else 3):
                if (await Endpoint(http, api, "key").call("GET", "/v1/status", 0.5)).status:
                    return True
            return False

    attempt = asyncio.run(scenario())
    assert attempt.status == 200 if shows == "the heir's" else "retired" in attempt.error
    assert asyncio.run(is_ever_answered_sooner_than_a_check()) == (shows == "the heir's")


@pytest.mark.long
def test_a_station_that_hangs_hides_no_other(tmp_path):
    fleet = Authority.create(tmp_path, 3, Area(), ["localhost"] * 3)

    async def first(hung):
        async with AsyncExitStack() as stack, session(fleet.ca) as http:
            well = await stand_in(stack, fleet.bundle_folder(0) / "api.pem")
            members = {"craft": well, "hung": f"https://localhost:{hung}", "well": well}
            target = Target(members, "key", stations=("hung", "well"))
            return next(iter((await target.with_stations_first(http)).craft))

    with socket.create_server(("127.0.0.1", 0)) as hung:
        assert any(asyncio.run(first(hung.getsockname()[1])) == "well" for _ in range(5))


def test_a_client_finds_the_one_craft_that_knows_and_ends_a_busy_stream(tmp_path):
    timing = Timing(look_every_s=0.02)
    fleet = Authority.create(tmp_path, 4, Area(), ["localhost"] * 4)
    pems = [fleet.bundle_folder(craft) / "api.pem" for craft in (0, 1)]

    async def scenario():
        async with AsyncExitStack() as stack, timed_session(fleet.ca, timing) as http:
            stolen = await stand_in(stack, pems[0])
            events = await http.get(f"{stolen}/v1/watch")
            fleet.retire(0)
            apis = [await stand_in(stack, pems[1], fleet.roster().ca.encode)]
            for _ in range(100):
                (deaf := stack.enter_context(socket.socket())).bind(("127.0.0.1", 0))
                apis.append("https://{}:{}".format(*deaf.getsockname()))
            http.connector.apis.update(apis)
            timing.ask_every_s = 0  # One more round is due.
            await asyncio.sleep(2 * timing.look_every_s)
            timing.ask_every_s = inf
            async with asyncio.timeout(15):
                await events.read()

    with pytest.raises(ClientError):
        asyncio.run(scenario())


def in_java_store(folder):
    stored = pkcs12.load_pkcs12((folder / "java.p12").read_bytes(), None).additional_certs
    return {its.certificate.public_bytes(Encoding.DER) for its in stored}


def test_a_folder_restored_elsewhere_has_its_own_ca_and_vouches_for_craft_added_since(tmp_path):
    first = Authority.create(tmp_path / "first", 3, Area(), list("abc"))
    restored = Authority(shutil.copytree(first.folder, tmp_path / "elsewhere"))
    assert Running.load(restored.folder).ca == str(restored.ca)
    first.provision(added := first.add(None, "d"))
    restored.catch_up([first.signed_roster()])
    assert os.listdir(restored.data_folder(added)) == []  # The guide's steps pack it.
    assert der(first.bundle_folder(added) / "api.pem") in in_java_store(restored.folder)


@pytest.mark.long
def test_java_is_given_a_certificate_that_only_its_craft_still_has(fleet, tmp_path):
    for name in "fleet.json", "running.json":
        shutil.copy(fleet.folder / name, tmp_path)
    with changing(tmp_path, ()) as restored:
        restored.note_certificate(0, der(fleet.folder / "ca.pem"))
    assert in_java_store(tmp_path) == set(map(der, fleet.folder.glob("bundles/*/api.pem")))


@pytest.mark.parametrize(
    ("shows", "host"),
    [
        *product(["its own", "none", "a false fleet's"], [5, 2]),
        *product(["another's"], [5, 2]),
    ],
)
def test_a_client_without_ca_pem_refuses_a_retired_craft(tmp_path, monkeypatch, shows, host):
    """But for one that shows the certificates of a serving craft on its own host."""
    hosts = [f"127.0.0.{number}" for number in (2, 3, 4, host)]
    fleet, false = (Authority.create(tmp_path / name, 4, Area(), hosts) for name in "ab")
    fleet.retire(3)
    false.retire(0)
    shown = [der(fleet.bundle_folder(craft) / "api.pem") for craft in range(4)]
    thief = {
        "its own": (bytes, shown[3]),
        "none": (bytes, b""),
        "another's": (bytes, shown[0]),
        "a false fleet's": (false.roster().ca.encode, der(false.bundle_folder(3) / "api.pem")),
    }
    monkeypatch.setattr(certificates, "AUTHORITY_TITLE", "harbour ")
    key, pems = certificates.new_key(), [tmp_path / host for host in hosts]
    for pem in pems:
        pem.write_bytes(certificates.for_craft("IT", key, pem.name, None))
    public = certificates.for_programs("IT", key, {}, hosts).decode()
    system = ssl.create_default_context(cadata=public)
    monkeypatch.setattr("aiohttp.connector._SSL_CONTEXT_VERIFIED", system)
    said = {craft: (fleet.roster().ca.encode, shown[craft]) for craft in (0, 1)} | {3: thief[shows]}

    async def scenario():
        async with AsyncExitStack() as stack, timed_session(None, Timing(first_wait_s=30)) as http:
            apis = [await stand_in(stack, pems[c], *said[c], hosts[c]) for c in said]
            every = [Endpoint(http, api, "key") for api in apis]
            return [await its.call("GET", "/v1/status", 30) for its in every]

    *serving, retired = asyncio.run(scenario())
    assert [its.status for its in serving] == [200, 200]
    assert ("retired" in retired.error) != ((shows, host) == ("another's", 2))


def test_retire_says_which_clients_go_on_trusting_the_craft(tmp_path):
    fleet = Authority.create(tmp_path, 4, Area())
    with fleet.ca.open("ab") as trusted:
        trusted.write(certificates.for_programs("IT", certificates.new_key(), {}, ["boat"]))
    said = run("retire", tmp_path, "craft-003", "--stolen").output
    assert "A client with an old one may still trust" in said and "in place of java.p12" in said
    assert "have that certificate revoked" in said and "unless a serving craft has the same" in said
    assert "image of their whole machine, trust it until they hear" in said


def test_a_client_that_knows_only_a_stolen_craft_needs_the_new_ca_pem_to_refuse_it(tmp_path):
    """With the old one it gets the same bytes as before the theft."""
    fleet = Authority.create(tmp_path, 4, Area(), ["127.0.0.1"] * 4)
    old_ca = shutil.copy(fleet.ca, tmp_path / "old.pem")
    fleet.retire(3)
    fleet.save()

    async def is_trusted(ca):
        async with AsyncExitStack() as stack, timed_session(ca, Timing(first_wait_s=30)) as http:
            api = await stand_in(stack, fleet.bundle_folder(3) / "api.pem", host="127.0.0.1")
            return (await Endpoint(http, api, "key").call("GET", "/v1/status", 30)).status == 200

    assert [asyncio.run(is_trusted(ca)) for ca in (old_ca, fleet.ca)] == [True, False]


def test_a_session_trusts_an_authority_that_its_file_has_gained(tmp_path):
    old, new = (Authority.create(tmp_path / name, 3, Area(), ["127.0.0.1"] * 3) for name in "ab")

    async def statuses():
        await (runner := web.AppRunner(web.Application())).setup()
        pem = serving(new.bundle_folder(0) / "api.pem")
        await web.TCPSite(runner, "127.0.0.1", 0, ssl_context=pem).start()
        async with session(old.ca) as http:
            craft = Endpoint(http, f"https://127.0.0.1:{runner.addresses[0][1]}", "key")
            found = [(await craft.call("GET", "/", 30)).status]
            shutil.copy(new.ca, old.ca)
            found += [(await craft.call("GET", "/", 30)).status for _ in range(2)]
        await runner.cleanup()
        return found

    assert asyncio.run(statuses())[::2] == [0, 404]
