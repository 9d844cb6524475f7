// The operator's session with the craft that served this page.
//
// Reads go one at a time and each carries the token of the one before, so the screen never goes
// backwards. The key and the token last as long as the browser tab, reloads included.

import { address } from "./address.js";
import { byId } from "./dom.js";
import { record } from "./events.js";

const TIMEOUT_MS = 20_000;
const LONG_TIMEOUT_MS = 120_000;

export class Session {
  /** When any part of a good reply last came. A slow link is not a dead one. */
  heardMs = null;
  #last = Promise.resolve();
  /** A fragment may be anything, so the key that it displaces is kept until it has been tried. */
  #formerKey = sessionStorage.operatorKey;

  constructor() {
    const [key, token] = [address.take("key"), address.take("token")];
    if (key) sessionStorage.operatorKey = encodeURI(key);
    if (token) sessionStorage.token = encodeURI(token);
    byId("unlock").addEventListener("cancel", (event) => event.preventDefault());
  }

  /** The JSON reply to a GET, once all earlier reads have ended; null if no longer wanted then. */
  read(path, wanted = () => true) {
    const reply = this.#last.then(() => (wanted() ? this.#read(path) : null));
    this.#last = reply.catch(() => {});
    return reply;
  }

  /** A long reply. It waits in no queue, so the screen stays live meanwhile. */
  readAside(path, type) {
    return this.#fetch(path, type, LONG_TIMEOUT_MS);
  }

  /** Whether the craft answers reads, yet lacks what this screen has already shown. */
  async isBehind() {
    const health = await fetch("healthz", { signal: AbortSignal.timeout(TIMEOUT_MS) }).catch(() => null);
    return Boolean(health?.ok && sessionStorage.token);
  }

  forgetToken() {
    sessionStorage.removeItem("token");
    location.reload();
  }

  /** Opens the same picture at another craft, which is taken to use the same port. */
  moveTo(host) {
    const there = new URL(location);
    there.hostname = host.includes(":") ? `[${host}]` : host;
    const { operatorKey: key, token = "" } = sessionStorage;
    there.hash += `&${new URLSearchParams({ key, token })}`;
    location.assign(there);
  }

  async #fetch(path, type, timeoutMs) {
    const headers = { Accept: type, Authorization: `Bearer ${sessionStorage.operatorKey}` };
    if (sessionStorage.token) headers["Wakemap-Token"] = sessionStorage.token;
    const response = await fetch(path, { headers, signal: AbortSignal.timeout(timeoutMs), cache: "no-store" });
    const { ok, status, body } = response;
    if (!ok) {
      const { error = `The craft answered ${status}.` } = await response.json().catch(() => ({}));
      throw Object.assign(new Error(error), { status });
    }
    const transform = (chunk, out) => {
      this.heardMs = performance.now();
      out.enqueue(chunk);
    };
    return new Response(body.pipeThrough(new TransformStream({ transform })));
  }

  async #read(path) {
    let why = "It is in operator.key, in the fleet's folder. Ask whoever runs the fleet.";
    for (;;) {
      if (!sessionStorage.operatorKey) await this.#askForKey(why);
      try {
        const body = await (await this.#fetch(path, "application/json", TIMEOUT_MS)).json();
        if (typeof body.token === "string" && body.digest) sessionStorage.token = body.token;
        this.#formerKey = null;
        return body;
      } catch (error) {
        // The token is of another fleet, which used to answer at this address.
        if (error.status === 400 && sessionStorage.token) this.forgetToken();
        if (error.status === 403) why = "That is a sensor key. The map needs an operator key.";
        else if (error.status !== 401) throw error;
        else if (!this.heardMs) why = "The craft does not accept that key.";
        else record((why = "The fleet's key has changed. Ask whoever runs the fleet for the new one."));
        sessionStorage.operatorKey = this.#formerKey ?? "";
        this.heardMs = this.#formerKey = null;
      }
    }
  }

  #askForKey(why) {
    const dialog = byId("unlock");
    byId("unlock-why").textContent = why;
    return new Promise((resolve) => {
      dialog.onclose = () => sessionStorage.operatorKey || dialog.showModal();
      dialog.querySelector("form").onsubmit = (event) => {
        event.preventDefault();
        sessionStorage.operatorKey = encodeURI(byId("key").value.trim());
        event.target.reset();
        dialog.close();
        resolve();
      };
      dialog.showModal();
    });
  }
}
