// What has happened: a station's lasting log, what this page has seen, and passing notices over the map.

import { byId, el, patch } from "./dom.js";
import { clock, moment } from "./units.js";

const LOGGED = 200;
const SHOWN = 3;
const SHOWN_FOR_MS = 12_000;
const REST_MS = 30_000;
const IN_A_REPLY = 1000;

export class StationLog {
  #session;
  #events = [];
  #nextMs = 0;

  constructor(session) {
    this.#session = session;
  }

  async refresh() {
    if (performance.now() < this.#nextMs) return;
    this.#nextMs = Infinity;
    let [events, why] = [[], ""];
    try {
      do {
        ({ events } = await this.#session.ask(`v1/events?since=${this.#events.at(-1)?.id ?? 0}`));
        this.#events = [...this.#events, ...events].slice(-LOGGED);
      } while (events.length === IN_A_REPLY);
    } catch (error) {
      why = `The station's log cannot be read. ${error.message}`;
    }
    this.#nextMs = performance.now() + REST_MS;
    patch(byId("logged"), ...this.#events.toReversed().map(({ t, text }) => el("li", "", el("time", "", `${moment(t)} `), text)));
    patch(byId("log-note"), why || (this.#events.length ? "" : "The station has logged nothing yet."));
  }
}

export function record(text) {
  const log = byId("events");
  log.prepend(el("li", "", el("time", "", clock(Date.now() / 1000)), text));
  log.children[LOGGED]?.remove();
}

export function announce(text, colour = "var(--quiet)") {
  record(text);
  const toast = el("div", "notice", text);
  toast.style.setProperty("--accent", colour);
  byId("toasts").prepend(toast);
  byId("toasts").children[SHOWN]?.remove();
  setTimeout(() => toast.remove(), SHOWN_FOR_MS);
}
