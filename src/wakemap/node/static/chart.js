// The empty chart: the fleet's area, meridians and parallels, and the scale.

import { address } from "./address.js";
import { byId, el, paint } from "./dom.js";
import { Sheet, label } from "./sheet.js";
import { NAUTICAL_MILE_M, latitude, longitude, near } from "./units.js";

const GRID_STEPS_MIN = [0.1, 0.2, 0.5, 1, 2, 5, 10, 20, 30, 60, 120, 300, 600];
const SCALE_STEPS_NM = [500, 200, 100, 50, 20, 10, 5, 2, 1, 0.5, 0.2, 0.1, 0.05, 0.02, 0.01];

/** Leaflet bounds of a box from the API, on the same side of the date line as `centreLon`. */
export const boundsOf = ({ west, south, east, north }, centreLon) =>
  L.latLngBounds([south, near(west, centreLon)], [north, near(east, centreLon)]);

export function makeChart(area) {
  const map = L.map("map", {
    attributionControl: false,
    zoomControl: false,
    zoomAnimation: false,
    doubleClickZoom: false,
    zoomSnap: 0,
    zoomDelta: 0.75,
    wheelPxPerZoomLevel: 120,
    maxZoom: 17,
  });
  const bounds = boundsOf(area, area.lon);
  const fit = () => map.fitBounds(bounds, { padding: [24, 24], animate: false });
  fit();
  map.setMinZoom(map.getZoom() - 3);
  byId("fit").onclick = fit;
  const [south, west, north, east] = address.numbers("view", 4) ?? [];
  if (south < north) map.fitBounds(boundsOf({ west, south, east, north }, area.lon), { animate: false });
  map.on("moveend", () => {
    const view = map.getBounds();
    address.set("view", [view.getSouth(), view.getWest(), view.getNorth(), view.getEast()]);
  });
  new ResizeObserver(() => map.invalidateSize()).observe(byId("map"));

  new Sheet(map, "water", 100, (context, sheet) => {
    context.fillStyle = paint("--water");
    context.fillRect(...sheet.rectangle(area));
  });
  const grid = new Sheet(map, "grid", 300, drawGrid);
  new ResizeObserver(() => grid.redraw()).observe(byId("water-key"));
  L.control.zoom({ position: "bottomright" }).addTo(map);
  addScale(map);
  return map;
}

function drawGrid(context, sheet) {
  const view = sheet.map.getBounds();
  const { x: width, y: height } = sheet.size;
  const [grid, text, halo] = ["--grid", "--quiet", "--water"].map(paint);
  const rule = (x, y, wide, high) => {
    context.fillStyle = grid;
    context.fillRect(Math.round(x), Math.round(y), wide, high);
  };
  for (const [lon, decimals] of ticks(view.getWest(), view.getEast(), width)) {
    const { x } = sheet.point(lon, view.getSouth());
    rule(x, 0, 1, height);
    if (x > 40 && x < width - 40) label(context, longitude(lon, decimals), x, height - 10, text, halo);
  }
  context.textAlign = "left";
  const keyTop = byId("water-key").offsetTop;
  for (const [lat, decimals] of ticks(view.getSouth(), view.getNorth(), height)) {
    const { y } = sheet.point(view.getWest(), lat);
    rule(0, y, width, 1);
    if (y > 20 && y < keyTop) label(context, latitude(lat, decimals), 6, y - 8, text, halo);
  }
}

/** Round positions between two degrees, at least 140 pixels apart, with the decimals they need. */
function* ticks(from, to, lengthPx) {
  const stepMin = GRID_STEPS_MIN.find((step) => step / 60 >= ((to - from) * 140) / lengthPx);
  for (let n = Math.ceil((from * 60) / stepMin); (n * stepMin) / 60 < to; n++) {
    yield [(n * stepMin) / 60, stepMin < 1 ? 1 : 0];
  }
}

/** Leaflet's own scale has no nautical miles. */
function addScale(map) {
  const bar = el("div", "scale");
  Object.assign(L.control({ position: "bottomleft" }), { onAdd: () => bar }).addTo(map);
  map.on("move resize repaint", () => {
    const at = (x) => map.containerPointToLatLng([x, map.getSize().y / 2]);
    const milePx = (100 * NAUTICAL_MILE_M) / map.distance(at(0), at(100));
    const miles = SCALE_STEPS_NM.find((step) => step * milePx <= 170) ?? SCALE_STEPS_NM.at(-1);
    bar.style.width = `${miles * milePx}px`;
    bar.textContent = `${miles} NM`;
  });
}
