// What bad disks have cost the map, as `wakemap status` tells it.

import { byId, el, patch } from "./dom.js";
import { record } from "./events.js";
import { count, names } from "./units.js";
import { LOSSES } from "./words.js";

const REST_MS = 10_000;

export class Losses {
  #session;
  #nextMs = 0;
  #told = [];

  constructor(session) {
    this.#session = session;
  }

  async refresh() {
    if (performance.now() < this.#nextMs) return;
    const status = await this.#session.read("v1/status");
    this.#nextMs = performance.now() + REST_MS;
    const craft = { ...status, off_map: Object.entries(status.off_map).map(([name, rows]) => `${count(rows)} rows of ${name}`) };
    const fields = Object.keys(LOSSES).filter((field) => craft[field].length);
    const sentence = (field) => LOSSES[field][1].replace("{craft}", () => names(craft[field]));
    for (const field of fields.filter((one) => !this.#told.includes(one))) {
      record(sentence(field));
      byId("losses").classList.remove("closed");
    }
    this.#told = fields;
    byId("losses").hidden = !fields.length;
    patch(byId("losses-what"), ...fields.map((field) => el("p", "", el("strong", "", `${LOSSES[field][0]}. `), sentence(field))));
  }
}
