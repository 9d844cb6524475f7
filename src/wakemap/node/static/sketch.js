// A question that is drawn on the map: a gate, a zone, or a vessel. The click panel shows its answer.

import { address, days, isPast, when } from "./address.js";
import { byId, el, paint } from "./dom.js";
import { Sheet, label } from "./sheet.js";
import { NAUTICAL_MILE_M, courseOf, daysBetween, near } from "./units.js";

const KINDS = {
  gate: { title: "Gate", least: 2, most: 32, hint: "Click the map for each end of a line." },
  zone: { title: "Zone", least: 3, most: 256, hint: "Click the map for each corner, at least three." },
  vessel: { title: "Vessel", least: 1, most: 1, hint: "Click the map where the vessel is." },
};
const KNOT_M_S = NAUTICAL_MILE_M / 3600;
const STEPS = 10;
const ON_PIN_PX = 16;
const DOUBLE_CLICK_PX = 3; // A river may be narrower than a pin.
const MOST_CHARTED_DAYS = 366;
const REPORTS_AGO_S = [90, 60, 30, 0];
const DEVIATIONS_90 = Math.sqrt(2 * Math.log(10));
const UNKNOWN = { vx: 0, vy: 10 * KNOT_M_S };
const REST_MS = { least: 2000, perMsRead: 30 };
export const LEAST_CHANCE = 0.05;

export class Sketch {
  /** A key of KINDS, or null. */
  kind = null;
  #map;
  #session;
  #sheet;
  #changed;
  #pins = [];
  /** Whether a click adds a point to a shape that already has enough. */
  #isOpen = false;
  #isDragged = false;
  #asked = {};
  #fields = [...byId("vessel").elements];
  /** The fields that hold the speed and course of the traffic, which nobody typed. */
  #filled = new Set();
  #isFilling = false;
  /** The points before each click and drag, and whether the shape was open. */
  #history = [];

  constructor(map, session, changed) {
    [this.#map, this.#session, this.#changed] = [map, session, changed];
    this.#sheet = new Sheet(map, "sketch", 460, (context, sheet) => this.#draw(context, sheet));
    byId("vessel").oninput = ({ target }) => {
      this.#filled.delete(target);
      this.#edited();
    };
    byId("extend").onclick = () => this.#open(!this.#isOpen);
    byId("undo").onclick = () => {
      const { points, isOpen } = this.#history.pop() ?? { points: this.#points.slice(0, -1), isOpen: this.kind === "zone" };
      for (const pin of this.#pins.splice(0)) pin.remove();
      for (const point of points) this.#pin(point);
      this.#open(isOpen);
      this.#edited();
    };
    this.kind = Object.keys(KINDS).find((kind) => address.numbers(kind)) ?? null;
    const degrees = address.numbers(this.kind)?.slice(0, 2 * KINDS[this.kind].most) ?? [];
    while (degrees.length > 1) this.#pin(degrees.splice(0, 2));
    address.numbers("sailing", 3)?.forEach((value, n) => (this.#fields[n].value = value));
    if (this.kind === "vessel" && this.#pins.length) this.#fill();
  }

  get title() {
    return KINDS[this.kind].title;
  }

  /** What is left to do before it can be asked, if anything. */
  get hint() {
    if (isPast() && this.kind === "vessel") return "Forecasts are not kept by day. Press Now for one.";
    if (this.#pins.length < KINDS[this.kind].least) return KINDS[this.kind].hint;
    if (this.#isDragged) return "Let go of the pin for the answer.";
    if (this.#isFilling) return "Asking the craft…";
    return this.kind === "vessel" && this.#fields.find((field) => !field.validity.valid)?.title;
  }

  /** Whether a click on the map would change it. */
  get takesClicks() {
    return Boolean(this.kind) && (this.#isOpen || !this.isShape);
  }

  /** Whether it is a gate or a zone with enough points. */
  get isShape() {
    return ["gate", "zone"].includes(this.kind) && this.#pins.length >= KINDS[this.kind].least;
  }

  /** As the calls take it. */
  get outline() {
    return { lon: this.#points.map(({ lng }) => near(lng, 0)), lat: this.#points.map(({ lat }) => lat) };
  }

  get #points() {
    return this.#pins.map((pin) => pin.getLatLng());
  }

  /** The course that crosses the line between its ends squarely, to the right. */
  get rightwardDeg() {
    const [first, last] = [0, -1].map((end) => this.#map.project(this.#points.at(end)));
    return courseOf(first.y - last.y, first.x - last.x);
  }

  /** Begins one of that kind, or with null only ends this one. With `points`, it is finished. */
  begin(kind, points = []) {
    for (const pin of this.#pins.splice(0)) pin.remove();
    for (const point of points) this.#pin(point);
    for (const field of this.#filled) field.value = "";
    this.#filled.clear();
    this.#history = [];
    this.kind = kind;
    this.#open(kind === "zone" && !points.length);
    this.#edited();
  }

  /** A click on the map. A gate ends at its second point, and a zone at a click on one of its corners. */
  add(point) {
    if (this.kind === "vessel") return this.#drop(point);
    const onScreen = (place) => this.#map.latLngToContainerPoint(place);
    if (this.#points.some((pin) => onScreen(pin).distanceTo(onScreen(point)) < (this.isShape ? ON_PIN_PX : DOUBLE_CLICK_PX))) return this.#finish();
    if (this.isShape && !this.#isOpen) return;
    this.#remember(this.kind === "zone");
    if (this.#pins.length === KINDS[this.kind].most) this.#pins.pop().remove();
    this.#pin(point);
    this.#open(this.kind === "zone");
    this.#edited();
  }

  #remember(isOpen) {
    this.#history.push({ points: this.#points, isOpen });
  }

  #open(isOpen) {
    byId("extend").ariaPressed = this.#isOpen = isOpen;
  }

  #finish() {
    if (this.isShape) this.#open(false);
  }

  /** A further click moves the vessel. */
  #drop(point) {
    this.#pins.pop()?.remove();
    this.#pin(point);
    this.#fill();
    this.#edited();
  }

  /** An empty field takes the speed or course of the heaviest traffic at the vessel. No other changes. */
  async #fill() {
    const [[speed, course], [pin]] = [this.#fields, this.#pins];
    if ((speed.value && course.value) || isPast()) return;
    this.#isFilling = true;
    const { lng, lat } = pin.getLatLng();
    const reply = await this.#session.read(`v1/velocity?lon=${near(lng, 0)}&lat=${lat}&${when()}`).catch(() => null);
    this.#isFilling = false;
    if (pin !== this.#pins[0]) return;
    const { vx, vy } = reply?.candidates[0] ?? UNKNOWN;
    for (const [field, value] of [[speed, (Math.hypot(vx, vy) / KNOT_M_S).toFixed(1)], [course, Math.round(courseOf(vx, vy) + 360) % 360]]) {
      if (field.value) continue;
      field.value = value;
      this.#filled.add(field);
    }
    this.#edited(this.#isDragged);
  }

  /** The craft's replies by call, or null if the question has changed meanwhile. The same one is asked again only after a rest, and for past days after `forget`. */
  async read() {
    const bodies = this.#bodies();
    const [key, beganMs] = [when() + JSON.stringify(bodies), performance.now()];
    const [wasPast, by] = [isPast(), isPast() && daysBetween(days().from, days().to) < MOST_CHARTED_DAYS ? "&by=day" : ""];
    const ask = async ([call, body]) => [call, await this.#session.ask(`v1/${call}?${when()}${by}`, body)];
    if (key !== this.#asked.key) this.#asked = { key, nextMs: 0 };
    const asked = this.#asked;
    if (beganMs >= asked.nextMs) {
      asked.nextMs = Infinity;
      this.#sheet.redraw();
      asked.coming = Promise.all(Object.entries(bodies).map(ask)).then(Object.fromEntries);
      asked.reply = await asked.coming.catch(() => null);
      if (!wasPast) asked.nextMs = performance.now() + Math.max(REST_MS.least, asked.reply ? Math.min(performance.now() - beganMs, 1000) * REST_MS.perMsRead : 0);
      this.#sheet.redraw();
    }
    await asked.coming.catch(() => {});
    return asked === this.#asked ? asked.coming : null;
  }

  forget() {
    this.#asked = {};
  }

  /** By call. A match needs a track, so the vessel is taken to have held its course and speed. */
  #bodies() {
    const places = this.outline;
    if (this.kind !== "vessel") return { [this.kind]: places };
    const [knots, courseDeg, minutes] = this.#fields.map((field) => field.valueAsNumber);
    const [vx, vy] = [Math.sin, Math.cos].map((part) => knots * KNOT_M_S * part((courseDeg * Math.PI) / 180));
    const [[lon], [lat], degreeM] = [places.lon, places.lat, 60 * NAUTICAL_MILE_M];
    return {
      forecast: { ...places, vx: [vx], vy: [vy], seconds: Array.from({ length: STEPS }, (_, n) => (60 * minutes * (n + 1)) / STEPS) },
      match: {
        t: REPORTS_AGO_S.map((agoS) => REPORTS_AGO_S[0] - agoS),
        lon: REPORTS_AGO_S.map((agoS) => near(lon - (vx * agoS) / degreeM / Math.cos((lat * Math.PI) / 180), 0)),
        lat: REPORTS_AGO_S.map((agoS) => lat - (vy * agoS) / degreeM),
        vx: REPORTS_AGO_S.map(() => vx),
        vy: REPORTS_AGO_S.map(() => vy),
        track: REPORTS_AGO_S.map(() => 0),
      },
    };
  }

  #pin(point) {
    const pin = L.marker(point, { icon: L.divIcon({ className: "pin movable", iconSize: [18, 18] }), draggable: true, keyboard: false });
    pin.on({ click: ({ originalEvent }) => this.kind === "vessel" || this.add(this.#map.mouseEventToLatLng(originalEvent)), dragstart: () => this.#edited(true), drag: () => this.#sheet.redraw(), dragend: () => this.#edited() });
    pin.on("dragstart", () => this.#remember(this.#isOpen));
    this.#pins.push(pin.addTo(this.#map));
  }

  #edited(isDragged = false) {
    this.#isDragged = isDragged;
    const degrees = this.#points.flatMap(({ lat, lng }) => [lat, lng]);
    for (const kind in KINDS) address.set(kind, kind === this.kind && degrees.length ? degrees : null);
    address.set("sailing", address.get("vessel") && String(this.#fields.map(({ value }) => value)));
    this.#asked = {};
    this.#sheet.redraw();
    this.#changed();
  }

  #draw(context, sheet) {
    const [ink, halo] = ["--text", "--water"].map(paint);
    const corners = this.#points.map(({ lat, lng }) => sheet.point(lng, lat));
    const trace = (points, lineWidth, globalAlpha) => {
      context.beginPath();
      for (const { x, y } of points) context.lineTo(x, y);
      Object.assign(context, { strokeStyle: ink, fillStyle: ink, lineWidth, globalAlpha }).stroke();
    };
    trace(this.kind === "zone" ? [...corners, ...corners.slice(0, 1)] : corners, 2.5, 1);
    if (this.kind === "zone") Object.assign(context, { globalAlpha: 0.08 }).fill();
    const vessel = this.kind === "vessel" && this.#asked.reply?.forecast.vessels[0];
    if (!vessel) return;

    const along = ({ lon, lat }) => [corners[0], ...lon.map((east, n) => sheet.point(east, lat[n]))];
    const metrePx = 100 / this.#map.distance(...[0, 100].map((px) => this.#map.containerPointToLatLng(corners[0].add([px, 0]))));
    for (const path of vessel.paths.filter(({ weight }) => weight >= LEAST_CHANCE)) {
      if (path.kind !== "other") trace(along(path), 1 + 4 * path.weight, 0.45);
      const [[[xx, xy], [, yy]], { x, y }] = [path.cov.at(-1), along(path).at(-1)];
      const radii = [1, -1].map((sign) => DEVIATIONS_90 * metrePx * Math.sqrt((xx + yy + sign * Math.hypot(xx - yy, 2 * xy)) / 2));
      context.beginPath();
      context.ellipse(x, y, ...radii, -Math.atan2(2 * xy, xx - yy) / 2, 0, 2 * Math.PI);
      Object.assign(context, { globalAlpha: 0.06 + 0.3 * path.weight }).fill();
    }
    for (const point of along(vessel).slice(1)) trace([point, point.add([0.01, 0])], 6, 1);
    const end = along(vessel).at(-1);
    label(context, `${this.#asked.reply.forecast.seconds.at(-1) / 60} min`, end.x, end.y - 13, ink, halo);
  }
}
