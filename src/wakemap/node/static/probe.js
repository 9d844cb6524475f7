// The traffic at one clicked point: each pattern's share, speed, course and their margins.

import { arrow, byId, el } from "./dom.js";
import { course, courseOf, knots, margins, near, percent, position } from "./units.js";

const RARE = 0.01;

export class Probe {
  #session;
  #legend;
  #at = null;
  #pin = L.marker([0, 0], { icon: L.divIcon({ className: "pin", iconSize: [18, 18] }), interactive: false, keyboard: false });

  constructor(map, session, legend) {
    this.#session = session;
    this.#legend = legend;
    const open = (at) => {
      this.#at = at;
      this.#pin.setLatLng(at).addTo(map);
      byId("probe-at").textContent = position(at);
      byId("probe-body").replaceChildren(note("Asking the craft…"));
      byId("probe").hidden = false;
      this.refresh();
    };
    const close = () => {
      this.#at = null;
      this.#pin.remove();
      byId("probe").hidden = true;
    };
    map.on("click", ({ latlng }) => open(latlng));
    map.on("keydown", ({ originalEvent }) => originalEvent.key === "Enter" && open(map.getCenter()));
    addEventListener("keydown", ({ key }) => key === "Escape" && close());
    byId("probe-close").onclick = close;
  }

  async refresh() {
    const at = this.#at;
    if (!at) return;
    let content;
    try {
      const query = new URLSearchParams({ lon: near(at.lng, 0), lat: at.lat });
      const reply = await this.#session.read(`v1/velocity?${query}`, () => at === this.#at);
      const candidates = reply?.candidates ?? [];
      content = candidates.length ? this.#table(candidates) : [note("The fleet has seen no moving traffic here.")];
    } catch (error) {
      content = [note(error.status ? error.message : "The craft does not answer.")];
    }
    if (at === this.#at) byId("probe-body").replaceChildren(...content);
  }

  #table(candidates) {
    const head = el("thead", "", row("th", "", "Pattern", "Share", "Speed", "Course"));
    const common = candidates.filter(({ weight }, rank) => !rank || weight >= RARE);
    const rare = candidates.length - common.length;
    const bodies = common.map(({ pattern, weight, vx, vy, cov, mean_cov: meanCov }) => {
      const deg = courseOf(vx, vy);
      const colour = this.#legend.look(pattern)?.colour ?? "--quiet";
      const who = el("span", "who", arrow(colour, deg), el("span", "name", pattern ?? "No pattern"));
      const [vessel, mean] = [margins(vx, vy, cov), margins(vx, vy, meanCov)];
      return el(
        "tbody",
        "",
        row("td", "", who, percent(weight), knots(Math.hypot(vx, vy)), course(deg)),
        row("td", "quiet", "One vessel", "", vessel.speed, vessel.course),
        row("td", "quiet", "The average", "", mean.speed, mean.course),
      );
    });
    return [
      el("table", "", head, ...bodies),
      ...(rare ? [note(`And ${rare} more, each under ${percent(RARE)} of the traffic.`)] : []),
      note("Margins are 95%: how far one vessel strays, and how well the average is known."),
    ];
  }
}

const row = (tag, className, ...cells) => el("tr", className, ...cells.map((cell) => el(tag, "", cell)));

const note = (text) => el("p", "quiet", text);
