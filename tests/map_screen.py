"""Looking at the map of `straight_lanes` in a browser."""

import io
import re
import subprocess
import sys

import numpy as np
from calls import eventually
from matplotlib.image import imread
from playwright.sync_api import expect

EAST, NORTH = "0(89|90|91)°T", "(359|000|001)°T"
ANSWERING = re.compile("^(Live|Listening|Sensors silent|No sensor yet)$")  # Fleets are fed once.
PHONE = {"width": 390, "height": 800}


def open_map(page, fleet, craft=0):
    page.goto(f"{fleet.running.craft[craft].api}/#key={fleet.running.operator_key}")
    expect(page.locator("#link")).to_have_text(ANSWERING)


def on_screen(page, x, y):
    """Where a point of the 8 km square is, while the map shows the whole area."""
    box = page.locator("#map").bounding_box()
    scale = (box["height"] - 48) / 8000
    centre_x, centre_y = box["x"] + box["width"] / 2, box["y"] + box["height"] / 2
    return centre_x + (x - 4000) * scale, centre_y - (y - 4000) * scale


def pixels(page, x, y, size=60):
    left, top = np.subtract(on_screen(page, x, y), size / 2)
    png = page.screenshot(clip={"x": left, "y": top, "width": size, "height": size})
    return imread(io.BytesIO(png))[..., :3].reshape(-1, 3) * 255


def shows(page, at, colour, size=60):
    return bool((np.abs(pixels(page, *at, size) - colour).max(axis=1) < 25).any())


def _opacities(page, sheet, at, size):
    origin, (x, y) = page.locator("#map").bounding_box(), on_screen(page, *at)
    read = "(canvas, box) => [...canvas.getContext('2d').getImageData(...box).data]"
    box = [x - origin["x"] - size / 2, y - origin["y"] - size / 2, size, size]
    return np.array(page.locator(sheet).evaluate(read, box)[3::4]) / 255


def inked(page, sheet, at):
    """The share of a sheet's pixels around a place that have anything drawn on them."""
    return np.mean(_opacities(page, sheet, at, 30) > 0)


def ink(page, sheet, at, size=30):
    """The same, with each pixel weighed by its opacity."""
    return _opacities(page, sheet, at, size).mean()


def ask(page, question, *points):
    page.get_by_role("button", name="Ask").click()
    page.get_by_role("button", name=question).click()
    for point in points:
        page.mouse.click(*on_screen(page, *point))


def await_water(page):
    """Until its first answer, the water is chequered all over."""
    eventually(lambda: inked(page, "#water-watched", (4000, 4000)) < 1)


def cut_off(page):
    page.route(re.compile("/v1/"), lambda route: route.abort("connectionreset"))
    expect(page.locator("#stale")).to_be_visible()


def is_land(page, at):
    return np.median(pixels(page, *at), axis=0).round().tolist() == [0xEC, 0xE3, 0xC8]


def legend_row(page, course):
    return page.locator("#legend button", has_text=re.compile(course))


def colour_of(row):
    to_rgb = """arrow => {
        const context = new OffscreenCanvas(1, 1).getContext("2d");
        context.fillStyle = getComputedStyle(arrow).color;
        context.fillRect(0, 0, 1, 1);
        return [...context.getImageData(0, 0, 1, 1).data.slice(0, 3)];
    }"""
    return np.array(row.locator(".arrow").evaluate(to_rgb), float)


def alter(page, call, change):
    """Lets `change` edit each real reply to a call. Returns the list of those replies."""
    replies = []

    def handle(route):
        reply = route.fetch().json()
        change(reply)
        replies.append(reply)
        route.fulfill(json=reply)

    page.route(re.compile(f"/v1/{call}"), handle)
    return replies


def wakemap(*words):
    command = [sys.executable, "-m", "wakemap", *map(str, words)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
