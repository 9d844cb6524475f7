// The other craft at which the map could be opened, while its own does not answer.

import { button, byId, patch } from "./dom.js";

const OFFERED = 3;
const TRIED_AT_ONCE = 12;
const TIMEOUT_MS = 4000;
const REST_MS = 2000;

export class Elsewhere {
  /** They outlast a reload, after which this craft may answer nothing. */
  #others = JSON.parse(localStorage.others ?? "[]");
  #answering = [];
  #tried = 0;
  #nextMs = 0;

  constructor(session) {
    byId("elsewhere").onclick = ({ target }) => target.value && session.openAt(target.value);
  }

  know(others) {
    this.#others = others.map(({ name, api }) => ({ name, api }));
    localStorage.others = JSON.stringify(this.#others);
  }

  /** Asks those on offer again, and the next few of the others. This browser's own calls decide,
   * since a craft may be alive, yet out of its reach or refused for its certificate. */
  async look() {
    const others = this.#others;
    if (performance.now() < this.#nextMs) return;
    this.#nextMs = Infinity;
    if (this.#tried >= others.length) this.#tried = 0;
    const next = this.#answering.length < OFFERED ? others.slice(this.#tried, (this.#tried += TRIED_AT_ONCE)) : [];
    const asked = [...new Map([...this.#answering, ...next].map((craft) => [craft.name, craft])).values()];
    const answers = await Promise.all(asked.map(answersReads));
    this.#answering = asked.filter((_, n) => answers[n]).slice(0, OFFERED);
    patch(byId("elsewhere"), ...this.#answering.map(({ name, api }) => button(api, `Open at ${name}`)));
    this.#nextMs = performance.now() + REST_MS;
  }

  forget() {
    [this.#answering, this.#tried] = [[], 0];
    patch(byId("elsewhere"));
  }
}

const answersReads = ({ api }) =>
  fetch(`${api}/healthz`, { signal: AbortSignal.timeout(TIMEOUT_MS) }).then(({ ok }) => ok, () => false);
