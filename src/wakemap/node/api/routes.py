"""The HTTP routes, and which key each needs."""

from pathlib import Path

from aiohttp import web

from wakemap.credentials import Bundle
from wakemap.node.adoption import Adoption
from wakemap.node.api import http
from wakemap.node.api.files import Files
from wakemap.node.api.http import OPERATOR, SENSOR, Handler
from wakemap.node.api.metrics import Metrics
from wakemap.node.api.reads import Reads
from wakemap.node.api.rosters import Rosters
from wakemap.node.api.tokens import Tokens
from wakemap.node.api.vessels import Vessels
from wakemap.node.api.views import Views
from wakemap.node.api.writes import Writes
from wakemap.node.driver import Driver
from wakemap.node.health import Monitor
from wakemap.node.land import Land
from wakemap.node.learners import Learners

_NODE = Path(__file__).parents[1]
_GEOJSON = "application/geo+json"


def _file(path: Path, content_type: str) -> Handler:
    async def serve(request: web.Request) -> web.StreamResponse:
        return web.FileResponse(path, headers={"Content-Type": content_type})

    return serve


def _coastline(bundle: Bundle, drawn_here: Path | None) -> Handler:
    async def serve(request: web.Request) -> web.StreamResponse:
        if (land := bundle.coastline) is None:
            raise http.Refusal(404, "this fleet has no coastline; see `wakemap init --coastline`")
        return web.Response(body=land, content_type=_GEOJSON)

    return _file(drawn_here, _GEOJSON) if drawn_here else serve


def _compressed(handler: Handler) -> Handler:
    """For the large replies that every open map keeps asking for."""

    async def serve(request: web.Request) -> web.StreamResponse:
        response = await handler(request)
        response.enable_compression()
        return response

    return serve


async def _add_headers(request: web.Request, response: web.StreamResponse) -> None:
    response.headers.setdefault("Cache-Control", "no-cache")
    if request.path == "/healthz":  # Another craft's map asks, before it offers this one.
        response.headers["Access-Control-Allow-Origin"] = "*"


def application(
    bundle: Bundle,
    driver: Driver,
    monitor: Monitor,
    max_rows: int,
    coastline: Path | None,
    data: Path,
    pattern_metrics: bool,
) -> web.Application:
    tokens = Tokens(bundle.token_secret)
    views = Views(driver.craft, tokens, Land(bundle.coastline, bundle.area))
    adoption = Adoption(driver.craft, views)
    records = driver.take_records()
    learners = Learners(driver.craft, records, driver.write, adoption)
    driver.on_advanced, driver.fold = views.on_advanced, learners.fold
    driver.has_amendment = learners.relearn
    writes = Writes(bundle, driver, monitor, tokens, learners, max_rows)
    reads = Reads(bundle.area, driver, monitor, tokens, views)
    rosters = Rosters(bundle, driver)
    vessels = Vessels(driver, records)
    monitor.receiver_silent_s = lambda: vessels.receiver_silent_s
    area = bundle.area if pattern_metrics else None
    metrics = Metrics(driver, monitor, views, vessels, learners, area)
    routes: list[tuple[str, str, tuple[str, ...], Handler]] = [
        ("PUT", "/v1/feeds/{feed}/batches/{number}", (SENSOR,), writes.put_batch),
        ("POST", "/v1/feeds", (SENSOR,), writes.open_feed),
        ("POST", "/v1/vessels", (SENSOR,), vessels.judge),
        ("POST", "/v1/files", (SENSOR,), Files(data).mark),
        ("POST", "/v1/settle", (SENSOR,), writes.settle),
        ("GET", "/v1/settle", (SENSOR, OPERATOR), reads.holding_back),
        ("GET", "/v1/area", (SENSOR, OPERATOR), writes.area),
        ("GET", "/v1/roster", (), rosters.keyed(rosters.get)),
        ("PUT", "/v1/roster", (), rosters.keyed(rosters.put)),
        ("GET", "/ca.pem", (), rosters.ca),
        ("GET", "/v1/status", (OPERATOR,), reads.status),
        ("GET", "/v1/fleet", (OPERATOR,), _compressed(reads.fleet)),
        ("GET", "/v1/patterns", (OPERATOR,), _compressed(reads.patterns)),
        ("GET", "/v1/patterns/{id}", (OPERATOR,), reads.pattern),
        ("GET", "/v1/velocity", (OPERATOR,), reads.velocity),
        ("POST", "/v1/velocity", (OPERATOR,), reads.velocities),
        ("GET", "/v1/flows", (OPERATOR,), _compressed(reads.flows)),
        ("GET", "/v1/grid.csv", (OPERATOR,), reads.grid),
        ("GET", "/v1/watch", (OPERATOR,), reads.watch),
        ("GET", "/v1/coastline", (OPERATOR,), _coastline(bundle, coastline)),
        ("GET", "/metrics", (OPERATOR,), metrics.serve),
        ("GET", "/openapi.json", (SENSOR, OPERATOR), reads.openapi),
        ("GET", "/healthz", (), reads.health),
        ("HEAD", "/healthz", (), reads.health),
        ("GET", "/", (), _file(_NODE / "static" / "index.html", "text/html; charset=utf-8")),
    ]
    app = web.Application(
        middlewares=[http.errors_and_timing(metrics.observe)], client_max_size=http.MAX_BODY_BYTES
    )
    for method, path, kinds, handler in routes:
        if kinds:
            handler = http.keyed(lambda: driver.craft.roster, kinds, handler)
        app.router.add_route(method, path, handler)
    app.router.add_static("/static", _NODE / "static")
    app.on_response_prepare.append(_add_headers)
    app.on_startup.append(vessels.start)
    return app
