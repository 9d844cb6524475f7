"""Local craft behind TLS, and a browser that checks their certificates."""

import json
import shlex
import signal
import ssl
import subprocess

from calls import Caller
from msgspec.structs import replace
from tools import need
from yarl import URL

from wakemap.admin import certificates


def secure(fleet):
    """Restarts each craft with a certificate of the fleet's authority for its address."""
    held, running = json.loads((fleet.folder / "fleet.json").read_text()), fleet.running
    for index, craft in enumerate(running.craft):
        api, pem = URL(craft.api), fleet.folder / f"{craft.name}.pem"
        pem.write_bytes(
            certificates.for_craft(held["fleet"], held["tls_key"], craft.name, api.host)
        )
        command = [*craft.command, "--tls", str(pem)]
        running.craft[index] = replace(craft, api=str(api.with_scheme("https")), command=command)
        fleet.kill(index, signal.SIGTERM)
        fleet.start(index)
    hosts = [name for craft in running.craft for name in (craft.name, URL(craft.api).host)]
    ca = fleet.folder / "ca.pem"
    ca.write_bytes(certificates.for_programs(held["fleet"], held["tls_key"], {}, hosts))
    fleet.running = replace(running, ca=str(ca))
    fleet.running.save(fleet.folder)
    for index in range(len(running.craft)):
        caller(fleet, index).status()
    return fleet


def caller(fleet, index=0):
    return Caller(fleet.running, index, ssl.create_default_context(cafile=fleet.running.ca))


def trusting(authority, home, browser, chromium, prefix=()):
    """A browser whose home is new, and trusts that certificate alone."""
    need("certutil")
    (store := home / ".pki/nssdb").mkdir(parents=True)
    trust = "-A", "-n", "fleet", "-t", "C,,", "-i", authority
    for words in ("-N", "--empty-password"), trust:
        subprocess.run(["certutil", "-d", f"sql:{store}", *words], check=True)
    script = home / "chromium"
    command = [*prefix, "env", f"HOME={home}", chromium, "--no-proxy-server"]
    script.write_text(f'#!/bin/sh\nexec {shlex.join(command)} "$@"\n')
    script.chmod(0o700)
    return browser.browser_type.launch_persistent_context(
        home / "profile", executable_path=script, viewport={"width": 1200, "height": 760}
    )
