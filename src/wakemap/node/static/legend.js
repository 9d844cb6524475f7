// The list of patterns. It gives each its title, tells of births and merges, and picks one.

import { address, hour, period } from "./address.js";
import { colours } from "./colours.js";
import { arrow, button, byId, el, patch } from "./dom.js";
import { announce, record } from "./events.js";
import { count, course, knots, moment, percent } from "./units.js";

const NEW_FOR_MS = 30_000;
const SETTLING_MS = 5000;
const REMEMBERED = 2000;
const SPELLED = { æ: "ae", œ: "oe", ß: "ss", ø: "o", ł: "l", đ: "d", ı: "i" };

export class Legend {
  #map;
  #asked = null;
  /** By id, in the order of the list. */
  #listed = new Map();
  /** By id: those that the period leaves out, and only a search shows. */
  #dormant = new Map();
  #colours = new Map();
  /** By id, also for patterns that have gone. */
  #bornMs = new Map();
  #looks = "";

  constructor(map) {
    this.#map = map;
    byId("legend").onclick = ({ target: { value: id } }) => id && this.pick(id === this.picked?.id ? null : id);
    byId("search").oninput = () => this.#render();
    addEventListener("scroll", hintAtMore, { capture: true });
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
    if (id && !address.get("pattern")) history.pushState({ centre: map.getCenter(), zoom: map.getZoom(), time: chosenTime(), hour: byId("hour").value }, "");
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
    };
  }

  /** `asked` is the query of the reply's time. `ever` has the dormant patterns too. */
  show({ patterns, other }, asked, ever) {
    const before = this.#listed;
    const namedThenBusiest = (a, b) => !a.name - !b.name || b.measurements - a.measurements;
    this.#listed = new Map(patterns.toSorted(namedThenBusiest).map((pattern) => [pattern.id, pattern]));
    const asleep = this.#dormant;
    const dormant = ever.filter(({ id, state }) => state === "dormant" && !this.#listed.has(id));
    this.#dormant = new Map(dormant.toSorted(namedThenBusiest).map((pattern) => [pattern.id, pattern]));
    this.#colours = colours([...patterns, ...dormant]);
    const woken = patterns.filter(({ id, aliases, state }) => state !== "dormant" && !before.has(id) && [id, ...aliases].some((one) => asleep.has(one)));
    if (asked === this.#asked) for (const one of woken) record(`${titleOf(one)} runs again`);
    const left = [...before.values()].filter(({ id }) => !patterns.some((one) => [one.id, ...one.aliases].includes(id)));
    if (asked === this.#asked) for (const one of left) record(`${titleOf(one)} has left the list`);
    const born = patterns.filter((pattern) => this.#enrol(pattern, asked === this.#asked && !woken.includes(pattern) && before));
    this.#asked = asked;
    if (born.length > 3) announce(`${born.length} new patterns`);
    else for (const one of born) announce(`New pattern ${titleOf(one)}: ${knots(one.speed)}, ${course(one.course)}`, this.#colours.get(one.id));
    for (const id of this.#bornMs.keys()) {
      if (this.#bornMs.size > REMEMBERED && !this.#listed.has(id)) this.#bornMs.delete(id);
    }

    const all = total(patterns, "measurements") + other;
    patch(byId("pattern-count"), String(patterns.length));
    patch(byId("other"), all ? `${count(all)} measurements, ${percent(other / all)} in none of these.` : "");
    byId("empty").hidden = all > 0;
    this.#render();
  }

  /** Remembers a pattern, as the heir of any that merged into it. True if it is news. */
  #enrol(pattern, before) {
    const merged = pattern.aliases.filter((alias) => before && before.has(alias) && !this.#listed.has(alias));
    const isNew = before && !this.#bornMs.has(pattern.id) && !merged.length;
    const bornMs = this.#bornMs.get(pattern.id) ?? this.#bornMs.get(merged[0]) ?? -Infinity;
    this.#bornMs.set(pattern.id, isNew ? performance.now() : bornMs);
    // The pieces of a newborn pattern find each other within seconds, which is no news.
    const settled = merged.filter((alias) => performance.now() - this.#bornMs.get(alias) > SETTLING_MS);
    if (settled.length) announce(`${settled.join(", ")} merged into ${titleOf(pattern)}`, this.#colours.get(pattern.id));
    return isNew;
  }

  #render() {
    const [all, picked, list] = [[...this.#listed.values()], this.picked, byId("legend")];
    const [wanted, moving] = [plain(byId("search").value).split(/[\s\p{P}]+/u).filter(Boolean), total(all.filter(({ watched }) => watched !== 0), "vessels")];
    const found = wanted.length ? search([...all, ...this.#dormant.values()], wanted) : all;
    const focused = list.contains(document.activeElement) && document.activeElement.value;
    patch(list, ...found.map((pattern) => this.#row(pattern, moving, pattern === picked)));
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

  #row(pattern, moving, picked) {
    const { title, colour, dormant, glowing } = this.look(pattern.id);
    const row = button(
      pattern.id,
      arrow(colour, pattern.course),
      el("span", "name", title),
      el("span", "", knots(pattern.speed)),
      el("span", "", course(pattern.course)),
      el("span", "quiet", this.#dormant.has(pattern.id) ? "" : pattern.watched === 0 ? "?" : percent(pattern.vessels / (moving || 1))),
    );
    row.className = dormant ? "dormant" : glowing ? "new" : "";
    row.ariaPressed = picked;
    row.title = [
      `${pattern.name ? `${pattern.name}, id ` : ""}${pattern.id}: ${count(pattern.measurements)} measurements`,
      ...(this.#dormant.has(pattern.id) ? [] : [pattern.watched === 0 ? "Never watched at this hour" : `${pattern.vessels.toFixed(1)} vessels under way`]),
      `First seen ${moment(pattern.first_seen)}`,
      `Last seen ${moment(pattern.last_seen)}`,
    ].join("\n");
    return el("li", "", row);
  }
}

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

const total = (patterns, what) => patterns.reduce((sum, pattern) => sum + pattern[what], 0);

/** Lower case, without accents. Some letters do not decompose, and are spelled out. */
const plain = (text) => text.toLowerCase().normalize("NFKD").replace(/\p{M}/gu, "").replace(/[æœßøłđı]/g, (letter) => SPELLED[letter]);

/** Those that have all the words. The ones that have them in their title come first. */
function search(patterns, words) {
  const has = (...texts) => words.every((word) => plain(String(texts)).includes(word));
  const found = patterns.filter(({ id, name, aliases, craft }) => has(id, name, aliases, craft));
  return found.sort((a, b) => has(titleOf(b)) - has(titleOf(a)));
}
