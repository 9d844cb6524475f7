// The map's main loop: ask the craft once a second, and hand each answer to the part that shows it.

import { address, hour, isPast, period, periodName, when } from "./address.js";
import { makeChart } from "./chart.js";
import { Coastline } from "./coastline.js";
import { Dates } from "./dates.js";
import { byId, el, patch } from "./dom.js";
import { StationLog, announce, record } from "./events.js";
import { Fleet } from "./fleet.js";
import { Flows } from "./flows.js";
import { Legend } from "./legend.js";
import { Link } from "./link.js";
import { Losses } from "./losses.js";
import { Places } from "./places.js";
import { Probe } from "./probe.js";
import { Session } from "./session.js";
import { aheadOfUtcS, hourOfWeek, isKnownZone, local, zoneName } from "./units.js";
import { Water } from "./water.js";

const POLL_MS = 1000;
// Tracing is the craft's dearest read, so a page takes only a thirtieth of its time for that.
const FLOWS_REST_MS = { least: 2500, most: 15_000, perMsTraced: 30 };
const LINES_LATE_MS = 20_000;
const SLIDER_RESTS_MS = 200;
const HOURS = 168;

const session = new Session();
const link = new Link(session);
const dates = new Dates(session, () => setTime("dates"));
const stationLog = new StationLog(session);
const downloading = new Set();
let view = null;
let hurry = () => {};

class View {
  #hasCoastline = false;
  #tracing = null;
  #ever = {};
  #traced = { ids: null, digest: null, nextMs: 0 };
  #tracingSinceMs = 0;
  /** The times, as queries, of the list and of the lines that are on the screen. */
  #shown = {};

  constructor(area) {
    this.map = makeChart(area);
    this.coastline = new Coastline(this.map, area);
    this.legend = new Legend(this.map);
    this.places = new Places(this.map, session);
    this.flows = new Flows(this.map, this.legend);
    this.fleet = new Fleet(this.map);
    this.water = new Water(this.map, session, this.fleet, this.legend, dates);
    this.probe = new Probe(this.map, session, this.legend, this.fleet, this.places, dates);
    this.losses = new Losses(session);
    this.map.fire("repaint");
    addEventListener("keydown", (event) => event.key === "Escape" && this.#closeTopmost(event));
  }

  /** The browser itself closes the menu, and empties the search. */
  #closeTopmost({ target }) {
    if (document.querySelector(":popover-open, dialog[open]") || (target === byId("search") && target.value)) return;
    if (this.probe.isPassing) this.probe.close();
    else if (!isPast()) this.legend.pick(null);
  }

  async update(fleet) {
    this.fleet.show(fleet);
    await (isPast() ? dates.suggest() : this.#list());
    link.answered(this.fleet);
    this.water.refresh();
    if (dates.isAtStation) stationLog.refresh();
    this.#hasCoastline ||= await this.coastline.load(session);
    await this.places.refresh(fleet.places_digest);
    await this.probe.refresh();
    await this.losses.refresh();
  }

  /** The patterns and their lines, which past days do not have. */
  async #list() {
    const asked = when();
    const reply = await session.read(`v1/patterns?${asked}`);
    const ids = String([asked, reply.patterns.map(({ id }) => id).sort()]);
    const due = reply.digest !== this.#traced.digest && performance.now() > this.#traced.nextMs;
    this.legend.show(reply, asked, await this.#everListed(reply, ids));
    this.#shown.list = asked;
    this.refresh();
    if (due || ids !== this.#traced.ids) this.#tracing ??= this.#trace(asked, ids);
    if (this.#traced.error?.status >= 500) throw this.#traced.error;
  }

  /** Hides what is not of the chosen period, and says when the lines have fallen behind. */
  refresh() {
    const { list, lines } = this.#shown;
    document.body.classList.toggle("no-list", list !== when());
    document.body.classList.toggle("no-lines", lines !== when());
    byId("unread").hidden = !link.stale || isPast() || list === when();
    this.probe.tick();
    const late = this.#tracing && performance.now() - this.#tracingSinceMs > LINES_LATE_MS;
    byId("old-lines").hidden = link.stale || isPast() || !(late || this.#traced.error);
  }

  /** Dormant patterns too. They are read again when the present's change, or for a search. */
  async #everListed(reply, ids) {
    if (reply.period === "all") return reply.patterns;
    if (ids !== this.#ever.ids || (reply.digest !== this.#ever.digest && byId("search").value)) {
      this.#ever = { ...(await session.read("v1/patterns?period=all")), ids };
    }
    return this.#ever.patterns;
  }

  /** It can take seconds, so clicks and counts do not wait for it. */
  async #trace(asked, ids) {
    const beganMs = (this.#tracingSinceMs = performance.now());
    try {
      const { flows, digest } = await session.ask(`v1/flows?${asked}`);
      const { least, most, perMsTraced } = FLOWS_REST_MS;
      const restMs = Math.min(most, Math.max(least, (performance.now() - beganMs) * perMsTraced));
      this.#traced = { ids, digest, nextMs: performance.now() + restMs };
      this.flows.show(flows);
      this.#shown.lines = asked;
    } catch (error) {
      this.#traced = { error };
    }
    this.#tracing = null;
    this.refresh();
  }
}

/** A row of buttons of which one is pressed. */
function choice(id, value, changed) {
  const press = (chosen) => {
    for (const button of byId(id).children) button.ariaPressed = button.value === chosen;
    changed(chosen);
  };
  byId(id).onclick = ({ target }) => target.value && press(target.value);
  press(value);
}

function setNight(night) {
  document.documentElement.classList.toggle("night", night);
  byId("night").ariaPressed = night;
  view?.map.fire("repaint");
}

/** `chosen` is a period, or `hour` for that of the slider. */
function setTime(chosen) {
  address.set("period", ["all", "dates"].includes(chosen) ? chosen : null);
  address.set("hour", chosen === "hour" ? byId("hour").value : null);
  byId("hours").hidden = chosen !== "hour";
  document.body.classList.toggle("past", isPast());
  dates.follow();
  nameHour();
  view?.refresh();
  view?.water.follow();
  view?.probe.askAfresh();
  hurry();
}

/** Until the slider's hour is the one that is asked for, no figure stands beside its name. */
function nameHour() {
  document.body.classList.toggle("sliding", hour() !== null && hour() !== byId("hour").valueAsNumber);
  byId("hour-name").value = byId("hour").ariaValueText = hourOfWeek(byId("hour").valueAsNumber);
}

function setClocks({ time_zone: timeZone, now_t: nowT, craft }) {
  Object.assign(local, { timeZone: isKnownZone(timeZone) ? timeZone : "UTC", newestT: Math.min(nowT, Math.max(...craft.map(({ last_watched: t }) => t ?? 0)) || nowT) });
  const now = new Date(1000 * (nowT + aheadOfUtcS()));
  if (!view && hour() === null) byId("hour").value = (24 * (now.getUTCDay() + 6) + now.getUTCHours()) % HOURS;
  patch(byId("zone-name"), zoneName(nowT));
  nameHour();
}

async function download(path, ending, type) {
  const name = `wakemap-${hour() === null ? period() : periodName().toLowerCase().replace(/\W+/g, "-")}.${ending}`;
  announce(`Preparing ${name}`);
  if (downloading.has(name)) return;
  downloading.add(name);
  try {
    const href = URL.createObjectURL(await (await session.readAside(`${path}?${when()}`, type)).blob());
    Object.assign(el("a"), { href, download: name }).click();
    URL.revokeObjectURL(href);
    record(`${name} is ready`);
  } catch (error) {
    announce(`${name} cannot be made. ${error.message}`, "var(--alarm)");
  }
  downloading.delete(name);
}

localStorage.palette = address.take("palette") ?? localStorage.palette ?? "";
const darkScreen = matchMedia("(prefers-color-scheme: dark)").matches;
setNight(localStorage.palette ? localStorage.palette === "night" : darkScreen);
byId("night").onclick = () => {
  const night = !document.documentElement.classList.contains("night");
  localStorage.palette = night ? "night" : "day";
  setNight(night);
};
choice("tabs", "patterns", (tab) => (document.body.dataset.tab = tab));
byId("hour").value = hour() ?? 0;
const takeHour = () => document.body.classList.contains("sliding") && setTime("hour");
let sliderRest;
byId("hour").oninput = () => {
  nameHour();
  clearTimeout(sliderRest);
  sliderRest = setTimeout(takeHour, SLIDER_RESTS_MS);
};
byId("hour").onchange = takeHour;
for (const step of byId("hours").querySelectorAll("button")) {
  step.onclick = () => {
    byId("hour").value = (byId("hour").valueAsNumber + Number(step.value) + HOURS) % HOURS;
    setTime("hour");
  };
}
choice("period", hour() === null ? period() : "hour", (chosen) => {
  if (view && ["hour", "dates"].includes(chosen) && !address.get("density")) byId("density").click();
  setTime(chosen);
});
byId("by-day").onclick = () => byId("period").querySelector("[value=dates]").click();
byId("geojson").onclick = () => download("v1/flows", "geojson", "application/geo+json");
byId("csv").onclick = () => download("v1/grid.csv", "csv", "text/csv");
// A closed notice comes back when its cause does.
for (const notice of document.querySelectorAll(".notice:has(.close)")) {
  notice.querySelector(".close").onclick = () => notice.classList.add("closed");
  new MutationObserver(() => notice.hidden && notice.classList.remove("closed")).observe(notice, { attributeFilter: ["hidden"] });
}
byId("files").onclick = () => byId("files").hidePopover();

setInterval(() => {
  link.refresh();
  if (!view) return;
  view.refresh();
  view.flows.moving = !link.stale;
  if (link.stale) view.fleet.doubt();
}, 500);

async function poll() {
  try {
    const fleet = await session.read("v1/fleet");
    patch(byId("source"), `as seen by ${fleet.served_by}`);
    document.title = `wakemap · ${fleet.served_by}`;
    setClocks(fleet);
    dates.know(fleet);
    view ??= new View(fleet.area);
    await view.update(fleet);
  } catch (error) {
    console.warn(error);
    await link.failed(error);
  }
  await new Promise((resolve) => setTimeout((hurry = resolve), POLL_MS));
  setTimeout(poll);
}
poll();
