// The fleet's named gates and zones: on the map, in the side panel, and the form that saves one.

import { button, byId, el, paint, patch } from "./dom.js";
import { Sheet, label } from "./sheet.js";
import { near } from "./units.js";

const SAME_DEG = 2e-6; // An address has six decimals.
const LONGEST_LABEL = 30;
const UNCONFIRMED = "Not confirmed: too few craft were in reach. The change spreads as they return, unless this craft is lost first.";

export class Places {
  #map;
  #session;
  #sheet;
  #digest = null;
  #places = [];
  /** The bounds of each label that is drawn, and its place. */
  #labels = [];
  /** What the click panel shows, and the place that it is, if any. */
  #sketch;
  #chosen;
  /** The outlines whose last change too few disks had. The craft shows such a change all the same. */
  #unconfirmed = new Set();

  constructor(map, session) {
    [this.#map, this.#session] = [map, session];
    this.#sheet = new Sheet(map, "place-lines", 425, (context, sheet) => this.#draw(context, sheet));
    byId("named").onclick = ({ target }) => {
      const place = this.#places.find(({ name }) => name === target.value);
      if (!place) return;
      this.#pick(place);
      map.fitBounds(L.latLngBounds(place.points).pad(0.6), { maxZoom: 13.5, animate: false });
    };
    byId("naming").onsubmit = (event) => {
      event.preventDefault();
      this.#save(event.target.elements);
    };
  }

  /** They are read only when they have changed. */
  async refresh(digest) {
    if (digest === this.#digest) return;
    this.#show(digest ? await this.#session.read("v1/places") : { features: [] });
    this.#digest = digest;
  }

  /** The name of the place that a sketch is, if any. The list and the form follow it. */
  nameOf(sketch) {
    const { lon, lat } = sketch.outline;
    const isAt = (point, n) => Math.abs(point.lat - lat[n]) + Math.abs(near(point.lng - lon[n], 0)) < SAME_DEG;
    const alike = this.#places.filter(({ kind, points }) => kind === sketch.kind && points.length === lon.length && points.every(isAt));
    [this.#sketch, this.#chosen] = [sketch, alike.find(({ name }) => name === this.#chosen?.name) ?? alike[0]];
    patch(byId("named"), ...this.#places.map((place) => el("li", "", Object.assign(button(place.name, place.name), { ariaPressed: place === this.#chosen }))));
    const { called, save, why } = byId("naming").elements;
    byId("naming").hidden = !sketch.isShape;
    called.hidden = called.disabled = Boolean(this.#chosen);
    patch(save, this.#chosen ? "Remove from the places" : "Save");
    why.value = this.#unconfirmed.has(`${lon} ${lat}`) ? UNCONFIRMED : "";
    return this.#chosen?.name;
  }

  /** Whether a place's name is drawn at that pixel. */
  pickAt(pixel) {
    const [, place] = this.#labels.find(([bounds]) => bounds.contains(pixel)) ?? [];
    if (place) this.#pick(place);
    return Boolean(place);
  }

  #pick(place) {
    this.#map.fire("place", (this.#chosen = place));
  }

  #show({ features }) {
    const centre = this.#map.getCenter().lng;
    this.#places = features.map(({ properties: { name, kind }, geometry: { coordinates } }) => {
      const corners = kind === "zone" ? coordinates[0].slice(0, -1) : coordinates;
      return { name, kind, points: corners.map(([lon, lat]) => L.latLng(lat, near(lon, centre))) };
    });
    this.#sheet.redraw();
    this.#map.fire("places");
  }

  /** Adds the sketch, or removes the chosen place. The call replaces the places that are read just before it. */
  async #save({ called, key, save, why }) {
    const [gone, { kind, outline }] = [this.#chosen, this.#sketch];
    if (gone && !confirm(`Remove “${gone.name}” for the whole fleet?`)) return;
    const line = outline.lon.map((lon, n) => [lon, outline.lat[n]]);
    const geometry = kind === "zone" ? { type: "Polygon", coordinates: [[...line, line[0]]] } : { type: "LineString", coordinates: line };
    const added = gone ? [] : [{ type: "Feature", properties: { name: called.value }, geometry }];
    const where = `${outline.lon} ${outline.lat}`;
    save.disabled = true;
    this.#unconfirmed.delete(where);
    try {
      const all = await this.#session.ask("v1/places");
      all.seen = { ...all.seen, " call": Math.floor(Math.random() * 2 ** 50) }; // Another page may have the same key.
      all.features = [...all.features.filter(({ properties }) => properties.name !== gone?.name), ...added];
      this.#show(await this.#session.ask("v1/places", all, encodeURI(key.value.trim())));
      if (!gone) this.#pick(this.#places[all.features.length - 1] ?? this.#places.at(-1));
      [called.value, key.hidden] = ["", true];
    } catch ({ status, message }) {
      const isOfKey = status === 401 || status === 403;
      key.hidden &&= !isOfKey;
      if (message.includes("spreads as links allow")) this.#unconfirmed.add(where);
      const cause = this.#unconfirmed.has(where) ? UNCONFIRMED : message.replace(/^feature \d+: /i, "");
      why.value = isOfKey ? "That takes an operator's own key, from “wakemap keys DIR --add-operator NAME”." : cause;
    }
    save.disabled = false;
  }

  #draw(context, sheet) {
    const [ink, halo] = ["--place", "--water"].map(paint);
    const outlines = this.#places.map(({ points }) => points.map(({ lat, lng }) => sheet.point(lng, lat)));
    this.#places.forEach(({ kind }, n) => {
      context.beginPath();
      for (const { x, y } of outlines[n]) context.lineTo(x, y);
      if (kind === "zone") context.closePath();
      const width = kind === "zone" ? 1.5 : 3;
      for (const [strokeStyle, lineWidth] of [[halo, width + 2], [ink, width]]) Object.assign(context, { strokeStyle, lineWidth }).stroke();
    });
    context.font = "700 12.5px system-ui, sans-serif";
    this.#labels = this.#places.flatMap((place, n) => {
      const [bounds, letters] = [L.bounds(outlines[n]), [...place.name]];
      const text = letters.length > LONGEST_LABEL ? `${letters.slice(0, LONGEST_LABEL - 1).join("")}…` : place.name;
      const [{ x }, { width }] = [bounds.getCenter(), context.measureText(text)];
      const y = [bounds.min.y - 18, bounds.max.y + 18].find((row) => sheet.reserve(x, row, width, 16));
      if (y === undefined) return [];
      label(context, text, x, y, ink, halo);
      return [[L.bounds([x - width / 2, y - 12], [x + width / 2, y + 12]), place]];
    });
  }
}
