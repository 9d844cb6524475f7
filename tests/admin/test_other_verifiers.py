"""What GnuTLS, curl and Java trust, after a retirement."""

import json
import shutil
import ssl
import subprocess
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import pytest
from open_bugs import known, require

from wakemap.admin import certificates
from wakemap.admin.authority import Authority
from wakemap.area import Area

JAVA = """
class Ask {
    public static void main(String[] urls) throws Exception {
        for (String url : urls) {
            try {
                java.net.URI.create(url).toURL().openStream().close();
                System.out.println("yes");
            } catch (javax.net.ssl.SSLHandshakeException refused) {
                System.out.println("no");
            }
        }
    }
}"""
WGET = "wget -q --no-proxy -t1 -O- --ca-certificate"
CURL = "curl -s --noproxy * --cacert"
RIGHT = {"member": True, "its bundle gone": True, "added": True, "retired": False, "forged": False}


class Empty(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()


def serve(stack, bundle):
    tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    tls.load_cert_chain(bundle / "api.pem")
    server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Empty))
    server.socket = tls.wrap_socket(server.socket, server_side=True)
    Thread(target=server.serve_forever, args=[0.02]).start()
    stack.callback(server.shutdown)
    return server.server_port


@pytest.fixture(scope="module")
def served(tmp_path_factory):
    """The fleet's folder, and the URLs in the order of `RIGHT`."""
    folder, away = tmp_path_factory.mktemp("fleet"), tmp_path_factory.mktemp("away")
    fleet = Authority.create(folder, 3, Area(), ["127.0.0.1"] * 3)
    shutil.move(fleet.bundle_folder(1), away / "moved")
    fleet.provision(fleet.add(None, "127.0.0.1"))
    fleet.retire(2)
    fleet.save()
    held = json.loads((folder / "fleet.json").read_text())
    forged = certificates.for_craft(held["fleet"], held["tls_key"], "craft-000", "localhost")
    (away / "api.pem").write_bytes(forged)
    places = fleet.bundle_folder(0), away / "moved", *map(fleet.bundle_folder, (3, 2)), away
    with ExitStack() as stack:
        hosts = ("localhost" if place == away else "127.0.0.1" for place in places)
        ports = (serve(stack, place) for place in places)
        urls = [*map("https://{}:{}".format, hosts, ports)]
        yield folder, urls


@pytest.mark.parametrize("file", ["ca.pem", "browser.pem"])
@pytest.mark.parametrize("command", [WGET, CURL])
def test_programs_trust_the_craft_that_serve_and_nothing_else(served, command, file):
    if not shutil.which(command.split()[0]):
        pytest.skip("needs that program")
    folder, urls = served
    codes = [subprocess.call([*command.split(), folder / file, url]) for url in urls]
    assert dict(zip(RIGHT, (code == 0 for code in codes), strict=True)) == RIGHT


@pytest.mark.skipif(not all(map(shutil.which, ["java", "javac"])), reason="needs a JDK")
def test_java_trusts_the_craft_that_serve_and_nothing_else(served, tmp_path):
    folder, urls = served
    (tmp_path / "Ask.java").write_text(JAVA)
    store = f"-Djavax.net.ssl.trustStore={folder / 'java.p12'}"
    said = subprocess.check_output(["java", store, tmp_path / "Ask.java", *urls], text=True).split()
    assert dict(zip(RIGHT, (word == "yes" for word in said), strict=True)) == RIGHT


@pytest.mark.skipif(not all(map(shutil.which, ["java", "javac"])), reason="needs a JDK")
def test_java_ignores_the_limits_in_ca_pem_and_so_needs_java_p12(served, tmp_path):
    folder, urls = served
    (tmp_path / "Ask.java").write_text(JAVA)
    ca = (folder / "ca.pem").read_bytes()
    (own := tmp_path / "own.p12").write_bytes(certificates.for_java({}, own, ca, {}))
    store = f"-Djavax.net.ssl.trustStore={own}"
    said = subprocess.check_output(["java", store, tmp_path / "Ask.java", *urls], text=True).split()
    assert said[:3] == ["yes"] * 3 and "yes" in said[3:]


ONLY_A_SUBJECT = known("only its subject tells it from its heir")


@pytest.mark.parametrize("file", ["ca.pem", "browser.pem"])
@pytest.mark.parametrize(
    ("command", "is_old"),
    [(WGET, False), (CURL, False), (CURL, True), pytest.param(WGET, True, marks=ONLY_A_SUBJECT)],
)
def test_only_the_heir_is_trusted_at_the_host_that_a_retired_craft_was_named_after(
    tmp_path, command, is_old, file
):
    if not shutil.which(command.split()[0]):
        pytest.skip("needs that program")
    fleet = Authority.create(tmp_path, 3, Area())
    fleet.provision(retired := fleet.add("localhost", "localhost"))
    if is_old:
        fleet._held.with_mailbox = frozenset()
    fleet.retire(retired)
    fleet.provision(heir := fleet.add(None, "localhost"))
    fleet.provision(other := fleet.add(None, "127.0.0.1"))

    def is_trusted(craft, host):
        with ExitStack() as stack:
            url = f"https://{host}:{serve(stack, fleet.bundle_folder(craft))}"
            return subprocess.call([*command.split(), tmp_path / file, url]) == 0

    fleet.save()
    require(not is_trusted(retired, "localhost"))
    trusts_heir = is_trusted(heir, "localhost")
    require(is_trusted(other, "127.0.0.1") == trusts_heir)
    assert trusts_heir
