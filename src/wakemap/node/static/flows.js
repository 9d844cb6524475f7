// Flow lines: still lines with arrowheads, and dashes that travel along them at the traffic's speed.

import { boundsOf } from "./chart.js";
import { byId, paint } from "./dom.js";
import { Sheet, label } from "./sheet.js";

const FRAME_MS = 40;
const PX_PER_M = 5; // A dash moves this many pixels for each metre that a vessel does.
const M_PER_DEGREE = 111_200;
const DASH_PERIOD_PX = 90;
const ARROW_GAP_PX = 150;
const LABEL_ROOM_PX = 46;
const LABELLED_STRENGTH = 0.3;
const KEEP_RIGHT_PX = 1.5; // Parts opposed flows on the same water.

export class Flows {
  /** Whether the dashes move. They stop while the picture is stale. */
  moving = true;
  #features = [];
  #strokes = [];
  #sheets;
  #legend;

  constructor(map, legend) {
    this.#legend = legend;
    this.#sheets = [
      new Sheet(map, "flow-lines", 410, (context, sheet) => this.#drawLines(context, sheet)),
      new Sheet(map, "flow-water", 210, (context) => this.#drawWater(context)),
      new Sheet(map, "flow-labels", 430, (context, sheet) => this.#drawLabels(context, sheet)),
    ];
    map.on("relabel", () => this.#sheets.at(-1).redraw());
    map.on("pick", ({ pattern }) => {
      const noticesPx = Math.min(byId("notices").offsetHeight, map.getSize().y / 2);
      const bounds = pattern && boundsOf(pattern.extent, map.getCenter().lng);
      if (bounds) map.fitBounds(bounds, { paddingTopLeft: [30, Math.max(70, noticesPx + 20)], paddingBottomRight: [30, 50], maxZoom: 15, animate: false });
    });
    let timeS = 0;
    const dashes = new Sheet(map, "flow-dashes", 420, (context) => this.#drawDashes(context, timeS));
    const calm = matchMedia("(prefers-reduced-motion: reduce)");
    const frame = (nowMs) => {
      if (this.moving && !calm.matches) timeS = nowMs / 1000;
      dashes.redraw();
      setTimeout(() => requestAnimationFrame(frame), this.moving && !calm.matches ? FRAME_MS : 500);
    };
    requestAnimationFrame(frame);
  }

  show(collection) {
    this.#features = collection.features;
    for (const sheet of this.#sheets) sheet.redraw();
  }

  #drawLines(context, sheet) {
    this.#strokes = this.#features.flatMap(({ geometry, properties }) => {
      const look = this.#legend.look(properties.pattern);
      if (!look) return [];
      const colour = paint(look.colour);
      return geometry.coordinates.map((line, index) => ({
        ...look,
        ...shape(smooth(line.map(([lon, lat]) => sheet.point(lon, lat))), sheet.size, (index * 0.618) % 1),
        colour,
        id: properties.pattern,
        measurements: properties.measurements,
        bold: look.glowing || (this.#legend.picked && !look.faded) ? 1.7 : look.bold,
        speedPxS: Math.round(properties.line_speeds_m_s[index] * PX_PER_M),
        marginPx: pixels(sheet, line[0], properties.line_margins_m[index]),
      }));
    });
    for (const { id, path, arrows, colour, bold, strength, faded, glowing, dormant, marginPx } of this.#strokes) {
      context.strokeStyle = context.fillStyle = colour;
      context.setLineDash([]);
      if (id === this.#legend.picked?.id) stroke(context, path, 2 * marginPx, 0.08);
      if (glowing && !faded) stroke(context, path, 9, 0.14);
      context.setLineDash(dormant ? [1, 5] : []);
      stroke(context, path, 1.3 * bold, faded ? 0.12 : strength * (dormant ? 1 : 0.6));
      context.globalAlpha = faded ? 0.12 : strength;
      context.fill(arrows);
    }
  }

  /** Where vessels were measured there is water, whatever the coastline says. */
  #drawWater(context) {
    context.strokeStyle = paint("--water");
    for (const { path } of this.#strokes) stroke(context, path, 9, 1);
  }

  /** One label for each pattern, as far as there is room: named ones first, then the busiest. */
  #drawLabels(context, sheet) {
    const [halo, done] = [paint("--water"), new Set()];
    const order = (a, b) => b.named - a.named || b.measurements - a.measurements || b.shown.length - a.shown.length;
    this.#drawClosed(context, sheet, halo);
    for (const { id, title, named, colour, shown, faded, strength } of this.#strokes.toSorted(order)) {
      if (faded || strength < LABELLED_STRENGTH || done.has(id) || !shown.length) continue;
      context.font = `${named ? "700 13px" : "600 11px"} system-ui, sans-serif`;
      const text = shortened(context, title, sheet.size.x - 16);
      const [width, room] = [context.measureText(text).width, named ? 16 : LABEL_ROOM_PX];
      const spots = [0.5, 0.25, 0.75].map((share) => shown[Math.floor(share * shown.length)]);
      const at = spots.find(({ x, y }) => sheet.reserve(x, y, width + room, room));
      if (!at) continue;
      done.add(id);
      label(context, text, Math.max(width / 2, Math.min(at.x, sheet.size.x - width / 2)), Math.max(at.y - 9, 8), colour, halo);
    }
    // Its lines may be short or missing, so a picked pattern also gets a frame.
    const { picked } = this.#legend;
    if (!picked) return;
    context.setLineDash([6, 6]);
    Object.assign(context, { strokeStyle: paint(this.#legend.look(picked.id).colour), lineWidth: 1 });
    context.strokeRect(...sheet.rectangle(picked.extent));
  }

  /** A box around the stretches that a pattern's traffic has left. */
  #drawClosed(context, sheet, halo) {
    const alarm = paint("--alarm");
    context.font = "600 11px system-ui, sans-serif";
    for (const { properties } of this.#features) {
      const { closed, faded, title } = this.#legend.look(properties.pattern) ?? {};
      if (!closed || faded) continue;
      const [left, top, width, height] = sheet.rectangle(closed);
      context.setLineDash([4, 4]);
      Object.assign(context, { strokeStyle: alarm, lineWidth: 1.5, globalAlpha: 1 }).strokeRect(left, top, width, height);
      context.setLineDash([]);
      const [text, x, y] = [shortened(context, `Closed: ${title}`, sheet.size.x - 16), left + width / 2, top - 9];
      if (sheet.reserve(x, y, context.measureText(text).width, 14)) label(context, text, x, y, alarm, halo);
    }
  }

  #drawDashes(context, timeS) {
    for (const { path, colour, bold, strength, faded, dormant, speedPxS, phase } of this.#strokes) {
      if (faded || dormant) continue;
      context.strokeStyle = colour;
      const head = (timeS * speedPxS + phase * DASH_PERIOD_PX) % DASH_PERIOD_PX;
      for (const [length, width, alpha] of [[26, 2, 0.4], [9, 2.6, 0.9]]) {
        context.setLineDash([length, DASH_PERIOD_PX - length]);
        context.lineDashOffset = length - head;
        stroke(context, path, width * bold, alpha * strength);
      }
    }
  }
}

function pixels(sheet, [lon, lat], metres) {
  return sheet.point(lon, lat).distanceTo(sheet.point(lon, lat + metres / M_PER_DEGREE));
}

function shortened(context, text, widthPx) {
  const letters = [...text];
  while (letters.length > 2 && context.measureText(letters.join("")).width > widthPx) letters.splice(-2, 2, "…");
  return letters.join("");
}

function stroke(context, path, lineWidth, globalAlpha) {
  Object.assign(context, { lineWidth, globalAlpha }).stroke(path);
}

/** Cuts corners, by Chaikin's rule, once the view is close enough for them to show. */
function smooth(points) {
  const rounds = Math.min(3, Math.log2(points[0].distanceTo(points[1]) / 16));
  const towards = (from, to) => from.add(to.subtract(from).divideBy(4));
  for (let round = 0; round < rounds; round++) {
    const cut = points.slice(1).flatMap((to, i) => [towards(points[i], to), towards(to, points[i])]);
    points = [points[0], ...cut, points.at(-1)];
  }
  return points;
}

/** The paths of one line and its arrowheads. What lies outside the window is left out. */
function shape(points, size, phase) {
  const [path, arrows] = [new Path2D(), new Path2D()];
  const window = L.bounds([-20, -20], size.add([20, 20]));
  let untilArrow = (0.1 + 0.4 * phase) * ARROW_GAP_PX;
  let joined = false;
  for (let i = 1; i < points.length; i++) {
    const [from, to] = [points[i - 1], points[i]];
    const length = from.distanceTo(to);
    if (!length || !window.intersects(L.bounds(from, to))) {
      joined = false;
      continue;
    }
    const ahead = to.subtract(from).divideBy(length);
    const at = (along, right = 0) => [
      from.x + ahead.x * along - ahead.y * (KEEP_RIGHT_PX + right),
      from.y + ahead.y * along + ahead.x * (KEEP_RIGHT_PX + right),
    ];
    if (!joined) path.moveTo(...at(0));
    path.lineTo(...at(length));
    joined = true;
    for (; untilArrow < length; untilArrow += ARROW_GAP_PX) {
      arrows.moveTo(...at(untilArrow + 5));
      arrows.lineTo(...at(untilArrow - 4, 3.8));
      arrows.lineTo(...at(untilArrow - 2));
      arrows.lineTo(...at(untilArrow - 4, -3.8));
    }
    untilArrow -= length;
  }
  return { path, arrows, phase, shown: points.filter((point) => window.contains(point)) };
}
