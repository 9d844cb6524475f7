// A canvas that covers the map's window, at one height in the stack of layers.

import { near } from "./units.js";

export class Sheet {
  #draw;
  #labels = [];
  #zIndex;
  static #all = [];

  /** `draw(context, sheet)` runs whenever the view moves, and on `redraw`. */
  constructor(map, id, zIndex, draw) {
    this.map = map;
    this.#draw = draw;
    this.#zIndex = zIndex;
    Sheet.#all.push(this);
    const pane = map.createPane(id);
    pane.style.zIndex = zIndex;
    this.canvas = pane.appendChild(document.createElement("canvas"));
    this.canvas.id = id;
    map.on("move resize repaint", () => this.redraw());
  }

  redraw() {
    const { canvas, map } = this;
    const { x: width, y: height } = (this.size = map.getSize());
    const [wide, high] = [width, height].map((px) => Math.round(px * devicePixelRatio));
    if (canvas.width !== wide || canvas.height !== high) {
      Object.assign(canvas, { width: wide, height: high });
      Object.assign(canvas.style, { width: `${width}px`, height: `${height}px` });
    }
    L.DomUtil.setPosition(canvas, map.containerPointToLayerPoint([0, 0]));
    this.centreLon = map.getCenter().lng;
    this.corner = map.getPixelOrigin().add(map.containerPointToLayerPoint([0, 0]));
    const context = canvas.getContext("2d");
    context.reset();
    context.scale(devicePixelRatio, devicePixelRatio);
    context.font = "11.5px system-ui, sans-serif";
    Object.assign(context, { lineCap: "round", lineJoin: "round", textAlign: "center", textBaseline: "middle" });
    this.#labels = [];
    this.#draw(context, this);
  }

  /** Takes the room for a label around a point. False if another has some of it, here or on a lower sheet. */
  reserve(x, y, width, height) {
    const room = L.bounds([x - width / 2, y - height / 2], [x + width / 2, y + height / 2]);
    const taken = Sheet.#all.some((sheet) => sheet.#zIndex <= this.#zIndex && sheet.#labels.some((other) => other.overlaps(room)));
    return !taken && this.#labels.push(room) > 0;
  }

  /** Unrounded pixels from the window's top left. */
  point(lon, lat) {
    return this.map.project([lat, near(lon, this.centreLon)]).subtract(this.corner);
  }

  /** `[left, top, width, height]` in pixels. */
  rectangle({ west, south, east, north }) {
    const [from, to] = [this.point(west, north), this.point(east, south)];
    return [from.x, from.y, to.x - from.x, to.y - from.y];
  }
}

/** Text with a halo, so that it reads over lines. */
export function label(context, text, x, y, colour, halo) {
  Object.assign(context, { globalAlpha: 1, lineWidth: 4, strokeStyle: halo, fillStyle: colour });
  context.strokeText(text, x, y);
  context.fillText(text, x, y);
}
