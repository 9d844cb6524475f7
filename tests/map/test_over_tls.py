"""The map of a fleet with host names, in a browser that checks certificates."""

import re
import sqlite3
import time

import pytest
from calls import rows
from machines import Machines
from playwright.sync_api import Error, expect
from secured import trusting

from wakemap.fleet import Running

NAMES = "boat-a", "boat-b", "boat-c"
HOSTS = "10.7.0.1", "10.7.0.2", "10.7.0.3"


@pytest.mark.long
def test_open_at_goes_by_name_to_a_craft_that_answers_and_leaves_no_key(
    browser, chromium, tmp_path
):
    with Machines(tmp_path) as lan:
        for machine, host in enumerate(HOSTS):
            lan.address(machine, host)
        for machine in ("hub", 0, 1, 2):
            lan.names(machine, "\n".join(map(" ".join, zip(HOSTS, NAMES, strict=True))))
        lan.init(",".join(NAMES))
        lan.start(0, 1)
        lan.start(2, options=["--api", "0.0.0.0:8443"])
        lan.at_hub(lambda: lan.caller(HOSTS[0]).save(rows(t=[time.time()] * 3)))
        key = Running.load(lan.fleet).operator_key

        pem, home = lan.fleet / "browser.pem", lan.folder / "home"
        with trusting(pem, home, browser, chromium, lan.inside("hub")) as context:
            addresses = []
            context.on("request", lambda request: addresses.append(request.url))
            with context.new_page() as bare, pytest.raises(Error, match="ERR_CERT"):
                bare.goto(f"https://{HOSTS[0]}:7400/")
            page = context.new_page()
            page.goto("https://boat-a:7400/#period=all")
            page.get_by_label("Operator key").fill(key)
            page.keyboard.press("Enter")
            expect(page.locator("#link")).to_have_text("Live")
            with page.expect_download() as download:
                page.get_by_role("button", name="Files").click()
                page.get_by_role("button", name="as CSV").click()
            assert download.value.path().read_text().startswith("lon,")

            for machine in (0, 1):
                lan.craft[machine].kill()
            offers = page.locator("#elsewhere button")
            expect(offers).to_have_text(["Open at craft-002"])
            with page.expect_popup() as opened:
                offers.click()
            expect(opened.value.locator("#source")).to_have_text("as seen by craft-002")
            expect(opened.value).to_have_url(re.compile("^https://boat-c:8443/#.*period=all"))
            expect(opened.value.locator("#unlock")).to_be_hidden()

            # A craft that dies between the offer and the click.
            context.route("**/healthz", lambda route: route.fulfill(json={}))
            lan.craft[2].kill()
            lan.craft[2].wait()
            with page.expect_popup() as failed:
                page.get_by_role("button", name="Open at craft-002").click()
            expect(failed.value.locator("body")).to_contain_text("ERR_CONNECTION_REFUSED")
            for tab in context.pages:
                addresses += [str(context.new_cdp_session(tab).send("Page.getNavigationHistory"))]

    with sqlite3.connect(tmp_path / "home/profile/Default/History") as history:
        kept = [url for (url,) in history.execute("select url from urls")]
    assert any("boat-c" in url for url in kept)
    assert not [address for address in addresses + kept if key in address]
