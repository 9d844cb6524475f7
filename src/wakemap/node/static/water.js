// The water in view: hatched where nobody has watched, dotted where that was long ago, and shaded
// by the density of its traffic if that is switched on. Only water that is known to be watched is
// plain: all that the last reply does not cover, in place or in time, is veiled.

import { address, hour, isPast, when } from "./address.js";
import { byId, el, paint, patch } from "./dom.js";
import { Sheet, label } from "./sheet.js";
import { age, density, near } from "./units.js";

/** Water is stale if it was last watched this long before the newest watch anywhere. */
const STALE_S = 300;
const CELL_PX = 10;
const MOST_ACROSS = 120;
const HATCH_PX = 11;
const CHEQUER_PX = 6;
const ROUNDING_PX = 2;
const SHADES = [0, 1, 2, 3, 4]; // Each begins at three times the density of the last.
const DARKEST = 0.02; // The share of the water with traffic that has the last shade.
const PEAK = 2; // About the busiest hour's traffic, over the long run's.
const LABEL_EVERY_PX = 60;
// A page takes only a thirtieth of its craft's time for this.
const REST_MS = { least: 3000, most: 30_000, perMsRead: 30 };
const LATE_MS = 20_000; // A read may hang for minutes, while the rest of the page stays live.

export const isStale = (lastT, fleet) => !isPast() && lastT < fleet.newestT - STALE_S;

export class Water {
  #legend;
  #map;
  #session;
  #fleet;
  #dates;
  #sheets;
  /** The last reply, with its box and the time that was asked for. */
  #last = null;
  #isCurrent = false;
  #hasFailed = false;
  #reading = false;
  #asked = { query: "", nextMs: 0 };

  constructor(map, session, fleet, legend, dates) {
    [this.#map, this.#session, this.#fleet, this.#legend, this.#dates] = [map, session, fleet, legend, dates];
    this.#sheets = [
      new Sheet(map, "water-density", 220, (context, sheet) => this.#drawDensity(context, sheet)),
      new Sheet(map, "water-watched", 120, (context, sheet) => this.#drawWatched(context, sheet)),
      new Sheet(map, "water-labels", 440, (context, sheet) => this.#drawLabels(context, sheet)),
    ];
    map.on("relabel", () => this.#sheets.at(-1).redraw());
    map.on("moveend pick", () => this.follow());
    address.switchBy("density", () => this.follow());
  }

  get #grid() {
    return this.#isCurrent ? this.#last : null;
  }

  /** The time, and the one pattern that is shaded, as a query. */
  #wanted(time = when()) {
    const picked = isShaded() && !isPast() && this.#legend.picked;
    return picked ? `${time}&patterns=${encodeURIComponent(picked.id)}` : time;
  }

  /** The view or the time has changed. */
  follow() {
    this.#asked.nextMs = 0;
    this.#redraw();
    this.refresh();
  }

  /** Reads the water again if the view or the period has changed, or else after a rest. Past days are not read again. */
  async refresh() {
    const [view, size] = [this.#map.getBounds(), this.#map.getSize()];
    const west = near(view.getWest(), 0);
    const east = west + Math.min(view.getEast() - view.getWest(), 359);
    const box = { west, east, south: Math.max(view.getSouth(), -90), north: Math.min(view.getNorth(), 90) };
    const [columns, rows] = [size.x, size.y].map((px) => Math.min(MOST_ACROSS, Math.ceil(px / CELL_PX)));
    const [cells, asked] = [new URLSearchParams({ ...box, columns, rows }), this.#wanted()];
    const query = `${cells}&${asked}`;
    const read = (time) => this.#session.ask(`v1/density?${cells}&${time}`);
    const beganMs = performance.now();
    if (this.#reading || this.#dates.trouble || !(columns * rows) || (query === this.#asked.query && beganMs < this.#asked.nextMs)) return;
    this.#reading = true;
    const [time, wasPast] = [when(), isPast()];
    const late = setTimeout(() => {
      this.#last = null;
      this.#redraw();
    }, LATE_MS);
    try {
      // All hours share one scale, or the quietest would be as dark as the busiest.
      const [grid, usual] = await Promise.all([read(asked), hour() === null ? null : read(this.#wanted("period=all"))]);
      this.#last = { ...grid, box, asked, steps: stepsOf((usual ?? grid).densities, usual ? PEAK : 1) };
      if (wasPast) this.#dates.tell(time, grid);
    } catch (error) {
      if (wasPast) this.#dates.tell(time, error);
      this.#last = null; // Or water that has since been watched, or gone stale, would not show it.
    }
    clearTimeout(late);
    const restMs = Math.min(REST_MS.most, Math.max(REST_MS.least, (performance.now() - beganMs) * REST_MS.perMsRead));
    this.#asked = { query, nextMs: wasPast ? Infinity : performance.now() + restMs };
    this.#hasFailed = !this.#last;
    this.#reading = false;
    this.#redraw();
  }

  #redraw() {
    this.#isCurrent = this.#last?.asked === this.#wanted();
    for (const sheet of this.#sheets) sheet.redraw();
    const states = new Set(this.#grid?.watched_s.map((_, cell) => this.#state(cell)));
    const entry = (kind, text) => el("li", "", el("i", kind), text);
    const entries = [];
    const [sheet] = this.#sheets;
    const isCovered = this.#known(sheet)?.contains(L.bounds([0, 0], sheet.size));
    if (!isCovered) entries.push(entry("unknown", this.#hasFailed ? "What was watched cannot be read" : "Not read yet"));
    if (states.has("unwatched")) entries.push(entry("unwatched", "Not watched"));
    if (states.has("stale")) entries.push(entry("dotted", "Not watched lately"));
    const guess = this.#grid?.densities.some((perKm2, cell) => perKm2 && this.#grid.margin_causes[cell]) ? ", at a best guess" : "";
    const shades = this.#steps.map((least, n) => el("span", `shade-${n}`, density(least)));
    if (shades.length) entries.push(el("li", "", ...shades), el("li", "", `or more vessels per km²${guess}`));
    patch(byId("water-key"), ...entries);
  }

  #state(cell) {
    const { watched_s: watchedS, last_watched: lastT } = this.#grid;
    if (!watchedS[cell]) return "unwatched";
    return isStale(lastT[cell], this.#fleet) ? "stale" : "fresh";
  }

  get #steps() {
    return (isShaded() && this.#grid?.steps) || [];
  }

  /** The bounds of the grid in pixels, if there is one. */
  #known(sheet) {
    if (!this.#grid) return null;
    const [{ x, y }, { lon, lat }] = [this.#edges(sheet), this.#grid];
    return L.bounds([x(0) - ROUNDING_PX, y(lat.length) - ROUNDING_PX], [x(lon.length) + ROUNDING_PX, y(0) + ROUNDING_PX]);
  }

  /** Where each column and each row begins. */
  #edges(sheet) {
    const { box, lon, lat } = this.#grid;
    const middle = sheet.point((box.west + box.east) / 2, box.south).x;
    const widthPx = sheet.map.project([0, box.east]).x - sheet.map.project([0, box.west]).x;
    const x = (column) => Math.round(middle + widthPx * (column / lon.length - 0.5));
    const y = (row) => Math.round(sheet.point(box.west, box.south + ((box.north - box.south) * row) / lat.length).y);
    return { x, y };
  }

  /** Each cell's index and `[left, top, width, height]`. */
  *#cells(sheet) {
    if (!this.#grid) return;
    const [{ x, y }, { lon, lat }] = [this.#edges(sheet), this.#grid];
    for (let row = 0; row < lat.length; row++) {
      const [top, bottom] = [y(row + 1), y(row)];
      for (let column = 0; column < lon.length; column++) yield [row * lon.length + column, [x(column), top, x(column + 1) - x(column), bottom - top]];
    }
  }

  #drawDensity(context, sheet) {
    const [steps, colours] = [this.#steps, SHADES.map((n) => paint(`--dense-${n}`))];
    for (const [cell, rectangle] of this.#cells(sheet)) {
      const colour = colours[steps.findLastIndex((least) => this.#grid.densities[cell] >= least)];
      if (colour) Object.assign(context, { fillStyle: colour }).fillRect(...rectangle);
    }
  }

  #drawWatched(context, sheet) {
    const known = this.#known(sheet);
    Object.assign(context, { fillStyle: context.createPattern(chequer(), "repeat") }).fillRect(0, 0, sheet.size.x, sheet.size.y);
    if (known) context.clearRect(known.min.x, known.min.y, known.getSize().x, known.getSize().y);
    const regions = { unwatched: new Path2D(), stale: new Path2D() };
    for (const [cell, rectangle] of this.#cells(sheet)) regions[this.#state(cell)]?.rect(...rectangle);
    const lines = new Path2D();
    for (let x = -sheet.size.y; x < sheet.size.x; x += HATCH_PX) {
      lines.moveTo(x, 0);
      lines.lineTo(x + sheet.size.y, sheet.size.y);
    }
    const styles = { unwatched: ["--unwatched", 1, []], stale: ["--stale", 2, [0, HATCH_PX / Math.SQRT2]] };
    for (const [state, [colour, lineWidth, dashes]] of Object.entries(styles)) {
      context.save();
      context.clip(regions[state]);
      context.setLineDash(dashes);
      Object.assign(context, { strokeStyle: paint(colour), lineWidth }).stroke(lines);
      context.restore();
    }
  }

  /** Ages, here and there, where the cells around are stale too. */
  #drawLabels(context, sheet) {
    const [colour, halo] = ["--old", "--water"].map(paint);
    const across = this.#grid?.lon.length;
    for (const [cell, [x, y, width, height]] of this.#cells(sheet)) {
      const around = [0, -2, 2, -across, across].map((step) => cell + step);
      const fromEdgePx = Math.min(x, y, sheet.size.x - x, sheet.size.y - y);
      if (fromEdgePx < LABEL_EVERY_PX || around.some((one) => this.#state(one) !== "stale")) continue;
      if (!sheet.reserve(x + width / 2, y + height / 2, 2 * LABEL_EVERY_PX, 1.5 * LABEL_EVERY_PX)) continue;
      label(context, `${age(this.#fleet.secondsSince(this.#grid.last_watched[cell]))} ago`, x + width / 2, y + height / 2, colour, halo);
    }
  }
}

/** The least density of each shade, as in a report. A ferry's berth would leave all else pale on a scale up to the greatest. */
function stepsOf(densities, factor) {
  const sorted = densities.filter(Boolean).sort((a, b) => b - a);
  const busy = factor * sorted[Math.floor(DARKEST * sorted.length)];
  return busy ? SHADES.map((n) => Number((busy / 3 ** (SHADES.length - 1 - n)).toPrecision(1))) : [];
}

/** An even grey would look like a density. */
function chequer() {
  const tile = new OffscreenCanvas(2 * CHEQUER_PX, 2 * CHEQUER_PX);
  const context = Object.assign(tile.getContext("2d"), { fillStyle: paint("--unknown") });
  context.fillRect(0, 0, tile.width, tile.height);
  for (const at of [0, CHEQUER_PX]) context.fillRect(at, at, CHEQUER_PX, CHEQUER_PX);
  return tile;
}

const isShaded = () => Boolean(address.get("density"));
