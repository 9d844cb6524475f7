// The list of patterns. It gives each its title, tells of births and merges, and picks one.

import { address, hour, period } from "./address.js";
import { colours } from "./colours.js";
import { arrow, button, byId, el, patch, remedies, remedy } from "./dom.js";
import { announce, record } from "./events.js";
import { count, course, knots, moment, percent, span } from "./units.js";

const NEW_FOR_MS = 30_000;
const SETTLING_MS = 5000;
const REMEMBERED = 2000;
const FAINTEST = 0.15;
const SPELLED = { æ: "ae", œ: "oe", ß: "ss", ø: "o", ł: "l", đ: "d", ı: "i" };

export class Legend {
  #map;
  #asked = null;
  /** By id, in the order of the list. */
  #listed = new Map();
  /** By id: those that the period leaves out, and only a search shows. */
  #dormant = new Map();
  #colours = new Map();
  /** The vessels under way in the long run, by id, and their mean. */
  #usual = new Map();
  #usualMean = 0;
  /** By id, also for patterns that have gone. */
  #bornMs = new Map();
  #looks = "";

  constructor(map) {
    this.#map = map;
    byId("legend").onclick = ({ target: { value: id } }) => id && this.pick(id === this.picked?.id ? null : id);
    byId("search").oninput = () => this.#render();
    addEventListener("scroll", hintAtMore, { capture: true });
    addEventListener("popstate", ({ state }) => state?.isBeforePick && this.pick(null));
    byId("unpick").onclick = () => this.pick(null);
    byId("search").onkeydown = ({ key, target }) => {
      const best = byId("legend").querySelector("button");
      if (key === "Enter" && target.value.trim() && best) this.pick(best.value);
    };
  }

  /** The picked pattern, or the one that it has merged into; undefined if none is listed. */
  get picked() {
    const id = address.get("pattern");
    return id ? (this.#listed.get(id) ?? [...this.#listed.values()].find(({ aliases }) => aliases.includes(id))) : undefined;
  }

  /** Shows one pattern alone. Null goes back to all of them, and to the view and period before.
   * Those are in the browser's history, so Back does the same, and they outlast a reload. */
  pick(id) {
    const [before, map] = [history.state, this.#map];
    if (id && !address.get("pattern")) {
      const now = { centre: map.getCenter(), zoom: map.getZoom(), time: chosenTime(), hour: byId("hour").value };
      history.replaceState({ ...now, isBeforePick: true }, "");
      history.pushState(now, "");
    }
    if (!id) history.replaceState(null, "");
    address.set("pattern", id);
    const time = id ? this.#dormant.has(id) && "all" : before?.time;
    if (time && time !== chosenTime()) {
      if (time === "hour") byId("hour").value = before.hour;
      byId("period").querySelector(`[value=${time}]`).click();
    }
    this.#render();
    if (id) map.fire("pick", { pattern: this.picked ?? this.#dormant.get(id) });
    else if (before) map.setView(before.centre, before.zoom, { animate: false });
  }

  /** How a listed pattern is drawn, or undefined. */
  look(id) {
    const pattern = this.#listed.get(id) ?? this.#dormant.get(id);
    if (!pattern) return undefined;
    return {
      title: titleOf(pattern),
      named: Boolean(pattern.name),
      colour: this.#colours.get(id),
      dormant: pattern.state === "dormant",
      faded: (this.picked ?? pattern) !== pattern,
      glowing: performance.now() - this.#bornMs.get(id) < NEW_FOR_MS,
      // All periods share one scale, or the quietest hour would be as bold as the busiest.
      bold: tenths(Math.min(1.7, Math.max(0.7, 1.15 * Math.cbrt(pattern.vessels / (this.#usualMean || 1))))),
      strength: hour() === null || pattern === this.picked ? 1 : this.#strengthThen(pattern),
      closed: pattern.state === "dormant" ? null : pattern.closed,
    };
  }

  /** A route fades at an hour at which it is quieter than usual. */
  #strengthThen({ id, state, vessels, watched }) {
    if (state === "dormant" || !watched) return FAINTEST;
    return Math.max(FAINTEST, tenths(Math.min(1, vessels / watched / (this.#usual.get(id) || 1e-9))));
  }

  /** `asked` is the query of the reply's time. `ever` has the dormant patterns too. */
  show({ patterns, other }, asked, ever) {
    const before = this.#listed;
    // No row moves under the pointer.
    const held = new Map(asked === this.#asked && byId("legend").matches(":hover") ? [...before.keys()].map((id, n) => [id, n]) : []);
    const rank = ({ id }) => held.get(id) ?? held.size;
    const namedThenBusiest = (a, b) => rank(a) - rank(b) || !a.name - !b.name || shown(b) - shown(a);
    this.#listed = new Map(patterns.toSorted(namedThenBusiest).map((pattern) => [pattern.id, pattern]));
    const asleep = this.#dormant;
    const dormant = ever.filter(({ id, state }) => state === "dormant" && !this.#listed.has(id));
    this.#dormant = new Map(dormant.toSorted(namedThenBusiest).map((pattern) => [pattern.id, pattern]));
    this.#colours = colours([...patterns, ...dormant]);
    this.#usual = new Map(ever.map(({ id, vessels }) => [id, vessels]));
    this.#usualMean = total(ever, "vessels") / ever.length;
    if (asked === this.#asked) this.#tell(before, asleep);
    this.#asked = asked;
    for (const { id } of patterns) if (!this.#bornMs.has(id)) this.#bornMs.set(id, -Infinity);
    for (const id of this.#bornMs.keys()) {
      if (this.#bornMs.size > REMEMBERED && !this.#listed.has(id)) this.#bornMs.delete(id);
    }

    const all = total(patterns, "measurements") + other;
    patch(byId("pattern-count"), String(patterns.length));
    patch(byId("other"), all ? `${count(all)} measurements, ${percent(other / all)} in none of these.` : "");
    byId("empty").hidden = all > 0;
    this.#render();
  }

  /** Tells how the list differs from the one `before`, when the patterns `asleep` were dormant. */
  #tell(before, asleep) {
    const [patterns, born] = [[...this.#listed.values()], []];
    for (const old of before.values()) {
      if (!patterns.some(({ id, aliases }) => [id, ...aliases].includes(old.id))) record(`${titleOf(old)} has left the list`);
    }
    for (const pattern of patterns) {
      const { id, aliases, state, closed } = pattern;
      const merged = aliases.filter((alias) => before.has(alias) && !this.#listed.has(alias));
      if (before.has(id)) {
        if (state !== "dormant" && !closed !== !before.get(id).closed) record(`${titleOf(pattern)} ${closed ? "is closed in part" : "is open again"}`);
      } else if (state !== "dormant" && [id, ...aliases].some((one) => asleep.has(one))) record(`${titleOf(pattern)} runs again`);
      else if (this.#bornMs.has(id)) record(`${titleOf(pattern)} is back in the list`);
      else if (merged.length) this.#bornMs.set(id, this.#bornMs.get(merged[0]));
      else {
        this.#bornMs.set(id, performance.now());
        born.push(pattern);
      }
      // The pieces of a newborn pattern find each other within seconds, which is no news.
      const settled = merged.filter((alias) => performance.now() - this.#bornMs.get(alias) > SETTLING_MS);
      if (settled.length) announce(`${settled.join(", ")} merged into ${titleOf(pattern)}`, this.#colours.get(id));
    }
    if (born.length > 3) announce(`${born.length} new patterns`);
    else for (const one of born) announce(`New pattern ${titleOf(one)}: ${knots(one.speed)}, ${course(one.course)}`, this.#colours.get(one.id));
  }

  #render() {
    const [all, picked, list] = [[...this.#listed.values()], this.picked, byId("legend")];
    const wanted = plain(byId("search").value).split(/[\s\p{P}]+/u).filter(Boolean);
    const found = wanted.length ? search([...all, ...this.#dormant.values()], wanted) : all;
    const focused = list.contains(document.activeElement) && document.activeElement.value;
    patch(list, ...found.map((pattern) => this.#row(pattern, pattern === picked)));
    const counted = (picked ? [picked] : found).filter(({ id, watched }) => watched && this.#listed.has(id));
    patch(byId("remedy"), ...remedies(commonest(counted.map(({ margin_cause: cause }) => cause).filter(Boolean))));
    byId("columns").hidden = !found.length;
    if (focused) [...list.querySelectorAll("button")].find(({ value }) => value === focused)?.focus({ preventScroll: true });
    hintAtMore();
    byId("unfound").hidden = !wanted.length || found.length > 0;

    const id = address.get("pattern");
    byId("picked").hidden = !id;
    document.body.classList.toggle("picked", Boolean(id));
    patch(byId("picked-what"), picked ? `Only ${titleOf(picked)}.` : `${id} is not a pattern of this period.`);
    const looks = JSON.stringify([picked?.id, all.map((pattern) => this.look(pattern.id))]);
    if (looks !== this.#looks) this.#map.fire("repaint");
    this.#looks = looks;
  }

  #row(pattern, picked) {
    const { title, colour, dormant, glowing, closed } = this.look(pattern.id);
    const [vessels, ...meaning] = this.#dormant.has(pattern.id) ? [""] : vesselsOf(pattern);
    const row = button(
      pattern.id,
      arrow(colour, pattern.course),
      el("span", "name", title),
      el("span", "", knots(pattern.speed)),
      el("span", "", course(pattern.course)),
      el("span", "vessels", vessels),
    );
    row.className = dormant ? "dormant" : glowing ? "new" : closed ? "part-closed" : "";
    row.ariaPressed = picked;
    row.title = [
      `${pattern.name ? `${pattern.name}, id ` : ""}${pattern.id}: ${count(pattern.measurements)} measurements`,
      ...meaning,
      ...(closed ? ["Its traffic has left the stretch in the red box"] : []),
      `First seen ${moment(pattern.first_seen)}`,
      `Last seen ${moment(pattern.last_seen)}`,
    ].join("\n");
    return el("li", "", row);
  }
}

/** The list's cell, and then lines that explain it. */
function vesselsOf({ vessels, vessels_margin: margin, margin_cause: cause, watched }) {
  if (!watched) return ["?", "Never watched at this hour"];
  if (!cause) return [vessels.toFixed(vessels < 10 ? 1 : 0), `Vessels under way, with a 95% margin of ${span(margin)}`];
  return [span(margin), `Vessels under way. The best guess is ${vessels.toFixed(1)}, but ${remedy(cause)}`];
}

/** The list's figure, or the middle of its range. */
const shown = ({ vessels, vessels_margin: margin, margin_cause: cause, watched }) => (!watched ? 0 : cause ? (margin[0] + margin[1]) / 2 : vessels);

/** Phones draw no scroll bar. */
function hintAtMore() {
  const edge = Math.min(...[byId("legend"), document.querySelector("aside")].map((box) => box.getBoundingClientRect().bottom));
  const below = [...byId("legend").querySelectorAll("button")].filter((row) => row.getBoundingClientRect().bottom > edge + 4);
  const fresh = below.filter(({ className }) => className === "new").length;
  byId("below").hidden = !below.length;
  patch(byId("below"), `▾ ${below.length} more${fresh ? `, ${fresh} new` : ""}`);
}

const chosenTime = () => (hour() === null ? period() : "hour");

const titleOf = ({ name, id }) => name ?? id;

const tenths = (value) => Math.round(10 * value) / 10;

function commonest(values) {
  const times = (value) => values.filter((one) => one === value).length;
  return [...new Set(values)].sort((a, b) => times(b) - times(a))[0];
}

const total = (patterns, what) => patterns.reduce((sum, pattern) => sum + pattern[what], 0);

/** Lower case, without accents. Some letters do not decompose, and are spelled out. */
const plain = (text) => text.toLowerCase().normalize("NFKD").replace(/\p{M}/gu, "").replace(/[æœßøłđı]/g, (letter) => SPELLED[letter]);

/** Those that have all the words. The ones that have them in their title come first. */
function search(patterns, words) {
  const has = (...texts) => words.every((word) => plain(String(texts)).includes(word));
  const found = patterns.filter(({ id, name, aliases, craft }) => has(id, name, aliases, craft));
  return found.sort((a, b) => has(titleOf(b)) - has(titleOf(a)));
}
