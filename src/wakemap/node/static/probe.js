// The click panel. It has each pattern's share, speed, course and their margins at one point, or
// else the answer to a sketch.

import { address, isPast, period, periodName, when } from "./address.js";
import { arrow, button, byId, el, note, patch, remedies, row } from "./dom.js";
import { Sketch } from "./sketch.js";
import { tallies } from "./tallies.js";
import { age, course, courseOf, density, knots, margins, moment, near, percent, position, span, speedMargin } from "./units.js";
import { isStale } from "./water.js";

const WIDE_S = 3600; // A wider margin of last_watched is shown in place of the time.
const RARE = 0.01;
const UNKNOWN_PAST_DEG = 60;

export class Probe {
  #session;
  #legend;
  #fleet;
  #sketch;
  #places;
  #dates;
  #at = null;
  #pin = L.marker([0, 0], { icon: L.divIcon({ className: "pin", iconSize: [18, 18] }), interactive: false, keyboard: false });

  constructor(map, session, legend, fleet, places, dates) {
    [this.#places, this.#dates] = [places, dates];
    this.#session = session;
    this.#legend = legend;
    this.#fleet = fleet;
    this.#sketch = new Sketch(map, session, () => this.#showSketch());
    const dodge = () => this.#at && document.body.classList.toggle("east", map.latLngToContainerPoint(this.#at).x > map.getSize().x - 400);
    const open = (clicked) => {
      if (this.#sketch.kind) return this.#sketch.add(clicked);
      // The point is the one that is printed, so `wakemap velocity` gives the same answer for that text.
      const [lat, lng] = [clicked.lat, clicked.lng].map((deg) => Math.round(deg * 6000) / 6000);
      this.#at = L.latLng(lat, lng);
      address.set("at", [lat, lng]);
      this.#pin.setLatLng(this.#at).addTo(map);
      patch(byId("probe-at"), position(this.#at));
      byId("probe").hidden = false;
      dodge();
      this.askAfresh();
    };
    map.on("move resize", dodge);
    map.on("click", ({ latlng, containerPoint }) => (!this.#sketch.takesClicks && places.pickAt(containerPoint)) || open(latlng));
    map.on("place", ({ kind, points }) => this.#sketch.begin(kind, points));
    map.on("places", () => this.#name());
    map.on("keydown", ({ originalEvent }) => originalEvent.key === "Enter" && open(map.getCenter()));
    byId("probe-close").onclick = () => this.close();
    byId("probe-body").onclick = ({ target }) => target.value && legend.pick(target.value);
    byId("probe-body").onscroll = hintAtMore;
    byId("ask").onclick = ({ target }) => {
      byId("ask").hidePopover();
      if (target.value) this.#sketch.begin(target.value);
    };
    if (this.#sketch.kind) this.#showSketch();
    else if (address.numbers("at", 2)) open(L.latLng(address.numbers("at", 2)));
  }

  close() {
    this.#sketch.begin(null);
  }

  /** Whether it is open, with nothing that took work to draw. */
  get isPassing() {
    return !byId("probe").hidden && !this.#sketch.isShape;
  }

  /** An age goes on growing while the craft does not answer. */
  tick() {
    const since = byId("probe-body").querySelector("data");
    if (since && !isSelected()) patch(since, age(this.#fleet.secondsSince(since.value)));
  }

  #showSketch() {
    const { kind } = this.#sketch;
    address.set("at", (this.#at = null));
    this.#pin.remove();
    document.body.classList.toggle("sketching", Boolean(kind));
    byId("probe").hidden = !kind;
    byId("vessel").hidden = kind !== "vessel";
    this.#name();
    if (kind) this.askAfresh();
  }

  #name() {
    const name = this.#places.nameOf(this.#sketch);
    if (this.#sketch.kind) patch(byId("probe-at"), name ?? this.#sketch.title);
    byId("extend").hidden = Boolean(name) || !this.#sketch.isShape;
    byId("undo").hidden = Boolean(name) || [null, "vessel"].includes(this.#sketch.kind);
  }

  /** For another point or period, of which the last answer says nothing. */
  askAfresh() {
    this.#sketch.forget();
    patch(byId("probe-when"), periodName());
    byId("probe-body").replaceChildren(note("Asking the craft…"));
    this.refresh();
  }

  async refresh() {
    const [at, asked, body] = [this.#at, when(), byId("probe-body")];
    if (!at && !this.#sketch.kind) return;
    let content;
    try {
      content = await (at ? this.#ofPoint(at) : this.#ofSketch(this.#sketch));
    } catch (error) {
      content = [note(error.status ? error.message : "The craft does not answer.")];
    }
    if (!content || at !== this.#at || asked !== when()) return;
    const selected = isSelected();
    byId("probe-held").hidden = !selected;
    if (!selected) patch(body, ...content);
    hintAtMore();
  }

  async #ofPoint(at) {
    if (isPast()) return [el("p", "", "Speeds and courses are not kept by day. Press Ask for a gate or a zone.")];
    const reply = await this.#session.read(`v1/velocity?lon=${near(at.lng, 0)}&lat=${at.lat}&${when()}`, () => at === this.#at);
    return reply && this.#answer(reply);
  }

  async #ofSketch(sketch) {
    const hint = sketch.hint || this.#dates.trouble;
    if (hint) return [el("p", "", hint)];
    const reply = await sketch.read();
    if (!reply) return reply;
    const { last_watched: lastT, last_watched_margin: margin } = reply[sketch.kind] ?? {};
    const stale = isStale(lastT ?? Infinity, this.#fleet) ? [el("p", "", el("strong", "", "Not watched lately. "), "Some or all of it was last watched ", ...this.#sinceWithin(lastT, margin), " ago.")] : [];
    return [...stale, ...tallies[sketch.kind](reply, this.#who, sketch)];
  }

  #since(unixS) {
    return Object.assign(el("data", "", age(this.#fleet.secondsSince(unixS))), { value: unixS });
  }

  #sinceWithin(lastT, [earliest, latest]) {
    return latest - earliest > WIDE_S ? ["between ", this.#since(latest), " and ", this.#since(earliest)] : [this.#since(lastT)];
  }

  #who = (pattern, courseDeg) => {
    const { title = pattern, colour = "var(--quiet)" } = this.#legend.look(pattern) ?? {};
    return el("span", "who", arrow(colour, courseDeg), pattern ? button(pattern, title) : "No pattern");
  };

  #answer({ candidates, density: perKm2, density_margin: margin, margin_cause: cause, watched_s: watchedS, last_watched: lastT, last_watched_margin: lastMargin }) {
    if (!watchedS) {
      const why = candidates.length ? "These figures come from the water nearby." : "No sensor has looked here, so it is not known to be empty.";
      return [el("p", "", el("strong", "", "Not watched. "), why), ...(candidates.length ? this.#table(candidates) : [])];
    }
    const watched = el("p", "", "Last watched ", ...this.#sinceWithin(lastT, lastMargin), ` ago, and for ${age(watchedS)} in all.`);
    watched.title = moment(lastT);
    const figure = cause ? span(margin) : perKm2 < 0.01 ? "Under 0.01" : density(perKm2);
    const busy = [el("p", "density", `${figure} moving vessels per km².`), ...remedies(cause)];
    if (candidates.length) return [watched, ...this.#table(candidates), ...busy];
    return [watched, note(period() === "all" ? "The fleet has seen no moving traffic here." : "By what it saw then, the fleet expects no moving traffic here."), ...busy];
  }

  #table(candidates) {
    const head = el("thead", "", row("th", "", "Pattern", "Share", "Speed", "Course"));
    const common = candidates.filter(({ weight }, rank) => !rank || weight >= RARE);
    const rare = candidates.length - common.length;
    const bodies = common.map(({ pattern, weight, vx, vy, cov, mean_cov: meanCov }) => {
      const [vessel, mean] = [margins(vx, vy, cov), margins(vx, vy, meanCov)];
      const deg = vessel.turnDeg > UNKNOWN_PAST_DEG || mean.speed > Math.hypot(vx, vy) ? null : courseOf(vx, vy);
      const within = (what, { speed, turnDeg }) => row("td", "quiet", what, "", speedMargin(Math.hypot(vx, vy), speed), deg === null ? "" : `±${turnDeg}°`);
      return el(
        "tbody",
        "",
        row("td", "", this.#who(pattern, deg), percent(weight), knots(Math.hypot(vx, vy)), deg === null ? "unknown" : course(deg)),
        within("One vessel", vessel),
        within("The average", mean),
      );
    });
    return [
      el("table", "", head, ...bodies),
      ...(rare ? [note(`And ${rare} more, each under ${percent(RARE)} of the traffic.`)] : []),
      note("Margins are 95%: how far one vessel strays, and how well the average is known."),
    ];
  }
}

function isSelected() {
  const body = byId("probe-body");
  return !getSelection().isCollapsed && body.querySelector("table") && getSelection().containsNode(body, true);
}

/** Phones draw no scroll bar. */
function hintAtMore() {
  const { scrollTop, clientHeight, scrollHeight } = byId("probe-body");
  byId("probe-more").hidden = scrollTop + clientHeight > scrollHeight - 4;
}
