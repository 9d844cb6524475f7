"""A real browser. Set WAKEMAP_CHROMIUM if Chromium is not on the PATH."""

import os
import shutil

import pytest
from calls import Caller, eventually
from playwright.sync_api import expect, sync_playwright
from straight_lanes import crossing_lanes

expect.set_options(timeout=30_000)


@pytest.fixture(scope="package")
def fleet(tmp_path_factory):
    with crossing_lanes(tmp_path_factory.mktemp("map")) as fleet:
        craft = Caller(fleet.running)  # Tests compare figures from two reads, so nothing may move.
        assert craft.write("POST", "/v1/settle")[0] == 202
        eventually(lambda: not craft.status()["holding_back"])
        yield fleet


@pytest.fixture(scope="module")
def chromium():
    names = os.getenv("WAKEMAP_CHROMIUM", "chromium"), "chromium-browser", "google-chrome"
    path = next(filter(None, map(shutil.which, names)), None)
    if path is None:
        pytest.skip("the map's tests need Chromium: put it on the PATH or in WAKEMAP_CHROMIUM")
    return path


# Playwright keeps an event loop running in this thread, which must end before other tests run.
@pytest.fixture(scope="module")
def browser(chromium):
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=chromium)


@pytest.fixture
def page(browser):
    """Fails the test if a script throws."""
    page = browser.new_page(viewport={"width": 1200, "height": 760})
    errors = []
    page.on("pageerror", lambda error: errors.append(error))
    yield page
    page.unroute_all(behavior="ignoreErrors")
    page.close()
    assert not errors
