// Whether the picture is live. Without an answer for a few seconds it turns grey and says why.

import { byId, patch } from "./dom.js";
import { Elsewhere } from "./elsewhere.js";
import { record } from "./events.js";
import { age, names } from "./units.js";

const STALE_AFTER_MS = 5000;

export class Link {
  stale = false;
  #session;
  #elsewhere;
  #fleet = null;
  #answeredMs = null;
  #why = "";
  #logged = false;

  constructor(session) {
    this.#session = session;
    byId("rewind").onclick = () => session.forgetToken();
    this.#elsewhere = new Elsewhere(session);
  }

  /** A whole round of reads has succeeded. */
  answered(fleet) {
    if (this.#logged) record("The picture is live again");
    this.#answeredMs = performance.now();
    this.#fleet = fleet;
    this.#elsewhere.know(fleet.others);
    this.#why = "";
    this.#logged = false;
    byId("rewind").hidden = true;
    this.refresh();
  }

  async failed(error) {
    const behind = error.status === 503 && (await this.#session.isBehind());
    byId("rewind").hidden = !behind;
    if (behind) this.#why = "This craft lacks data that this screen has already shown. Waiting for it to catch up.";
    else if (error.waitingFor?.length) this.#why = `The craft is catching up, and waits for ${names(error.waitingFor)}. “wakemap status” says more.`;
    else this.#why = error.status ? `The craft says: ${error.message}` : "The craft does not answer. Still trying.";
    this.refresh();
  }

  refresh() {
    const never = this.#answeredMs === null;
    const keyless = !never && this.#session.heardMs === null && !this.#why;
    const sinceMs = (ms) => performance.now() - ms;
    const quietMs = sinceMs(this.#why ? this.#answeredMs : this.#session.heardMs);
    const down = never ? Boolean(this.#why) : !keyless && quietMs > STALE_AFTER_MS;
    const why = this.#why || "The craft is slow to answer.";
    if (down && !this.#logged) record(`The picture is not live. ${why}`);
    this.#logged ||= down;
    this.stale = down || keyless;

    let state = this.#fleet?.state;
    if (never) state = down ? "No picture" : "Connecting";
    else if (keyless) state = "Key needed";
    else if (down) state = `Stale for ${age(sinceMs(this.#answeredMs) / 1000)}`;
    patch(byId("link"), state);
    byId("link").className = `pill ${{ Live: "good", Connecting: "", Checking: "", Listening: "", "No sensor yet": "" }[state] ?? "alarm"}`;
    document.body.classList.toggle("stale", this.stale);
    byId("stale").hidden = !down;
    patch(byId("stale-title"), never ? "No picture yet." : "This picture is not live.");
    patch(byId("stale-why"), why);
    if (down) this.#elsewhere.look();
    else this.#elsewhere.forget();
  }
}
