// Who is within reach, and how old each sector's data is: on the map, and in the side panel.

import { address } from "./address.js";
import { boundsOf } from "./chart.js";
import { button, byId, el, paint, patch } from "./dom.js";
import { record } from "./events.js";
import { Sheet, label } from "./sheet.js";
import { age, moment, names, percent, position } from "./units.js";
import { isStale } from "./water.js";

const FRESH_S = 60;
const SILENT_S = 120;
const DISKS_TO_SAVE = 3;
const COLOUR = { fresh: "--good", old: "--old", checking: "--quiet", retired: "--quiet", lost: "--alarm" };
const SENSOR = { quiet: "sensor alive, no vessels to report", silent: "sensor silent" };
const REACH = { in: "within reach", checking: "being checked", lost: "out of reach", retired: "retired" };

export class Fleet {
  /** What the bar says while the craft answers. */
  state = "Checking";
  /** The craft at which the map could be opened instead, those within reach first. */
  others = [];
  /** The time of the newest row or watch, unless that is dated ahead. */
  newestT = -Infinity;
  /** The craft's clock, when it last answered. */
  #clockT = Date.now() / 1000;
  #craft = [];
  /** By name, each craft's last reach other than `checking`. */
  #known = new Map();
  #heardMs = 0;
  /** Where the mouse last was. */
  #cursor = null;
  #sheet;

  constructor(map) {
    this.#sheet = new Sheet(map, "sectors", 350, (context, sheet) => this.#draw(context, sheet));
    address.switchBy("boxes", () => this.refresh());
    map.on("mousemove", ({ latlng }) => {
      this.#cursor = latlng;
      this.#describeCursor();
    });
    byId("absent").onclick = ({ target }) => {
      const { sector, last_water: water } = this.#craft.find(({ name }) => name === target.value) ?? {};
      if (sector || water) map.fitBounds(boundsOf(sector ?? water, map.getCenter().lng).pad(0.5), { maxZoom: 14 });
    };
  }

  show({ craft, served_by: me, now_t: clockT, sensors_silent_s: silentS, sensors_heard: heard }) {
    const listed = new Set(this.#craft.map(({ name }) => name));
    this.#craft = craft.map((one) => ({ ...one, reach: this.#reach(one) }));
    this.#heardMs = performance.now();
    this.#clockT = clockT;
    this.newestT = Math.min(Math.max(...craft.map(({ last_watched: t }) => t ?? -Infinity)), Math.max(clockT, Date.now() / 1000));
    const [near, checking, lost] = ["in", "checking", "lost"].map((reach) => this.#having(reach));
    const all = near.length + checking.length + lost.length;
    const disks = (members) => members.filter(({ station }) => !station).length;
    const canSave = disks(near) + disks(checking) >= DISKS_TO_SAVE;
    const silence = craft.every(({ sensor }) => sensor === "none") ? "No sensor yet" : "Sensors silent";
    const isWorse = lost.some(({ name }) => this.#known.get(name) !== "lost") || (!canSave && this.state !== "Cannot save");
    if (isWorse) byId("split").classList.remove("closed");
    const sensors = silentS >= SILENT_S ? silence : heard ? "Live" : "Listening";
    this.state = !canSave ? "Cannot save" : disks(near) < DISKS_TO_SAVE ? "Checking" : sensors;
    this.others = [...near, ...checking, ...lost].filter(({ name, api }) => api && name !== me);
    byId("quiet").hidden = this.state !== "Sensors silent";
    patch(byId("quiet-what"), el("strong", "", `No sensor has been heard for ${age(silentS)}${heard ? "" : " or more"}.`), " This is the traffic as it was.");

    const joined = this.#craft.filter(({ name }) => listed.size && !listed.has(name));
    if (joined.length) record(`${namesOf(joined)} joined the fleet`);
    for (const reach of ["in", "lost", "retired"]) {
      const before = ({ name }) => this.#known.get(name) ?? (reach === "lost" ? "in" : reach);
      const changed = this.#having(reach).filter((one) => before(one) !== reach);
      if (changed.length) record(`${namesOf(changed)}: ${REACH[reach]}${reach === "in" ? " again" : ""}`);
    }
    for (const { name, reach } of this.#craft) if (reach !== "checking") this.#known.set(name, reach);

    const unsure = checking.length ? `, checking ${checking.length}` : "";
    patch(byId("reachable"), `${near.length} of ${all} within reach${unsure}`);
    byId("split").hidden = !lost.length && canSave;
    patch(
      byId("split-what"),
      el("strong", "", `${lost.length} of ${all} craft out of reach.`),
      canSave ? "" : el("strong", "", ` Nothing can be saved here: that takes ${DISKS_TO_SAVE} craft.`),
      `${lost.length && lost.length <= 3 ? ` ${namesOf(lost)}.` : ""}${lost.some((one) => this.#boxes(one).length) ? " Red cross-hatching shows what was last heard." : ""}`,
    );
    const newest = Math.max(...craft.map(({ last_t: t }) => t ?? -Infinity));
    patch(byId("newest"), Number.isFinite(newest) ? `The newest is of ${moment(newest)}.` : "");
    this.refresh();
  }

  /** By the craft's clock, since this screen's may be wrong. */
  secondsSince(unixS) {
    return Math.max(0, this.#clockT - unixS + (performance.now() - this.#heardMs) / 1000);
  }

  /** While the craft does not answer, nothing is known of the others. */
  doubt() {
    patch(byId("reachable"), "reach not known");
    byId("split").hidden = true;
    this.#craft = this.#craft.map((craft) => (craft.reach === "in" ? { ...craft, reach: "checking" } : craft));
    this.refresh();
  }

  /** Redraws with today's ages, which go on growing while the craft does not answer. */
  refresh() {
    const serving = this.#craft.filter(({ retired }) => !retired);
    const square = (craft) => Object.assign(el("i", this.#state(craft)), { title: this.#describe(craft) });
    patch(byId("roster"), ...serving.map(square));
    byId("roster").classList.toggle("few", serving.length <= 60);
    const troubled = this.#having("in").filter((craft) => troubles(craft).length || (craft.sensor === "silent" && this.state === "Live"));
    const absent = [...this.#having("lost"), ...troubled, ...this.#having("retired").filter(({ sector }) => sector)];
    patch(byId("absent"), ...absent.map((craft) => el("li", "", button(craft.name, this.#describe(craft)))));
    this.#describeCursor();
    this.#sheet.redraw();
    this.#sheet.map.fire("relabel");
  }

  #describeCursor() {
    const at = this.#cursor;
    if (!at) return;
    const here = this.#craft.find((craft) => this.#boxes(craft).some((box) => boundsOf(box, at.lng).contains(at)));
    byId("cursor").value = position(at) + (here ? ` · ${this.#describe(here)}` : "");
  }

  /** A lost craft stays lost until it has shown that it lives. */
  #reach({ name, retired, reachable, confirmed }) {
    if (retired) return "retired";
    if (confirmed) return reachable ? "in" : "lost";
    return this.#known.get(name) === "lost" ? "lost" : "checking";
  }

  #having(reach) {
    return this.#craft.filter((craft) => craft.reach === reach);
  }

  /** What is drawn of a craft. One that moves has no water of its own. Once it is lost, what it
   * watched last is marked until that water shows its own age. */
  #boxes({ sector, last_water: water, last_watched: lastT, moves, reach }) {
    if (reach !== "lost") return moves ? [] : [sector ?? water].filter(Boolean);
    return (moves ? [!isStale(lastT, this) && water] : [sector, water]).filter(Boolean);
  }

  /** Of its newest row or watch. */
  #ageS({ data_age_s: rowS, last_watched: watchedT }) {
    return Math.min(rowS ?? Infinity, watchedT ? this.#clockT - watchedT : Infinity) + (performance.now() - this.#heardMs) / 1000;
  }

  #state(craft) {
    if (craft.reach !== "in") return craft.reach;
    return craft.station || craft.sensor === "quiet" || Math.abs(this.#ageS(craft)) < FRESH_S ? "fresh" : "old";
  }

  #age(craft) {
    const ageS = this.#ageS(craft);
    return ageS > -FRESH_S ? `${age(Math.max(ageS, 0))} old` : `dated ${age(-ageS)} ahead`;
  }

  #describe(craft) {
    const data = craft.station ? "a shore station" : this.#ageS(craft) === Infinity ? "no data yet" : `data ${this.#age(craft)}`;
    return `${craft.name}: ${craft.reach === "in" ? "" : `${REACH[craft.reach]}, `}${[data, SENSOR[craft.sensor], ...troubles(craft)].filter(Boolean).join(", ")}`;
  }

  #draw(context, sheet) {
    const colours = Object.fromEntries(Object.entries(COLOUR).map(([state, name]) => [state, paint(name)]));
    const drawn = this.#craft.filter((craft) => this.#boxes(craft).length && (address.get("boxes") || ["lost", "retired"].includes(craft.reach)));
    const placed = drawn.map((craft) => [craft, this.#state(craft), around(this.#boxes(craft).map((box) => sheet.rectangle(box)))]);
    const outline = (wanted) => {
      const path = new Path2D();
      for (const [, state, rectangle] of placed) if (state === wanted) path.rect(...rectangle);
      return path;
    };
    hatch(context, sheet.size, outline("retired"), colours.retired);
    for (const [craft, , rectangle] of placed) if (!craft.retired) context.clearRect(...rectangle); // Taken over.
    hatch(context, sheet.size, outline("lost"), colours.lost);
    for (const [state, strokeStyle] of Object.entries(colours)) {
      Object.assign(context, { strokeStyle, globalAlpha: state === "lost" ? 0.6 : 0.18 }).stroke(outline(state));
    }

    // When no sector is fresh, as after a file, the age of each would only bury the lines.
    const [halo, anyFresh] = [paint("--water"), placed.some(([, state]) => state === "fresh")];
    for (const [craft, state, [left, top, width, height]] of placed) {
      const [x, y] = [left + width / 2, top + height / 2];
      const news = state === "lost" || state === "retired" || (state === "old" && anyFresh);
      if (news && sheet.reserve(x, y, 76, 56)) {
        if (width > 130) label(context, craft.name + (craft.retired ? ", retired" : ""), x, y - 13, colours.retired, halo);
        label(context, this.#age(craft), x, y, colours[state], halo);
      } else if (anyFresh || news) {
        Object.assign(context, { fillStyle: colours[state], globalAlpha: 0.5 }).fillRect(x - 2, y - 2, 4, 4);
      }
    }
  }
}

const troubles = ({ link_loss: loss, behind_s: behindS, receiver_silent_s: silentS, watch_unsaid: unsaid }) =>
  [
    loss && `link loses ${percent(loss)}`,
    behindS && `${age(behindS)} behind`,
    silentS && `receiver silent for ${age(silentS)} or more`,
    unsaid && "moves, and does not say what it watches",
  ].filter(Boolean);

/** Of rectangles as `[left, top, width, height]`. */
function around(rectangles) {
  const { min, max } = L.bounds(rectangles.flatMap(([left, top, width, height]) => [[left, top], [left + width, top + height]]));
  return [min.x, min.y, max.x - min.x, max.y - min.y];
}

/** Crossed, since single lines mean water that nobody has watched. */
function hatch(context, { x: width, y: height }, region, strokeStyle) {
  const lines = new Path2D();
  for (let x = 0; x < width + height; x += 9) {
    lines.moveTo(x, 0);
    lines.lineTo(x - height, height);
    lines.moveTo(x - height, 0);
    lines.lineTo(x, height);
  }
  context.save();
  context.clip(region);
  Object.assign(context, { strokeStyle, globalAlpha: 0.3 }).stroke(lines);
  context.restore();
}

const namesOf = (craft) => names(craft.map(({ name }) => name));
