// The operator's session with the craft that served this page.
//
// Reads go one at a time and each carries the token of the one before, so the screen never goes
// backwards. The key and the token last as long as the browser tab, reloads included.

import { address } from "./address.js";
import { byId } from "./dom.js";
import { announce, record } from "./events.js";

const TIMEOUT_MS = 20_000;
const LONG_TIMEOUT_MS = 120_000;
const LONGEST_KEY = 1000; // A far longer one is refused with the whole request, and not as a key.
const HANDOVER_MS = 3000;
const HANDOVER = "wakemap: the key, please";

/** The refusals that the page's own controls can cause. The craft words them for programmers. */
const REWORDED = [
  [/crosses itself/, "The zone crosses itself, or holds no water. Drag a corner, or press Undo."],
  [/`polygon` has \d+ corners/, "The zone needs three corners that differ. Drag them apart."],
  [/line is under a metre/, "The gate has no length. Drag its ends apart."],
  [/km from the area|`(lon|lat)` beyond/, "That is too far from the fleet's area. Choose a place within 100 km of it."],
  [/name of two features/, "A place has that name already. Choose another."],
  [/^too many/, "Too many are asking at once. Try again in a moment."],
];

export class Session {
  /** When any part of a good reply last came. A slow link is not a dead one. */
  heardMs = null;
  #last;
  /** A fragment may be anything, so the key that it displaces is kept until it has been tried. */
  #formerKey = sessionStorage.operatorKey;

  constructor() {
    const [key, token] = [address.take("key"), address.take("token")];
    if (key) sessionStorage.operatorKey = encodeURI(key);
    if (token) sessionStorage.token = encodeURI(token);
    byId("unlock").addEventListener("cancel", (event) => event.preventDefault());
    // A new tab may inherit a key from an earlier visit to this craft. Its opener's is newer.
    const opened = opener && !key && (token || !sessionStorage.operatorKey);
    this.#last = opened ? takeOver() : Promise.resolve();
  }

  /** The JSON reply to a GET, once all earlier reads have ended; null if no longer wanted then. */
  read(path, wanted = () => true) {
    const reply = this.#last.then(() => (wanted() ? this.#read(path) : null));
    this.#last = reply.catch(() => {});
    return reply;
  }

  /** A long reply, to a GET or to a POST of `question`. It waits in no queue, so the screen stays live meanwhile. */
  readAside(path, type, question, key) {
    return this.#fetch(path, type, LONG_TIMEOUT_MS, question && { method: "POST", body: JSON.stringify(question) }, key);
  }

  /** The same for JSON. With a `key`, this one call is made with that. */
  async ask(path, question, key) {
    return (await this.readAside(path, "application/json", question, key)).json();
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

  /** Opens the same picture at another craft, in a new tab. The token goes in the address, so the
   * tab cannot begin without it. An address would stay in the history, so the key goes by a
   * message that only a page of that craft can read. */
  openAt(api) {
    const tab = open(`${api}/${address.with({ token: sessionStorage.token, palette: localStorage.palette })}`);
    addEventListener("message", ({ source, data }) => {
      if (source === tab && data === HANDOVER) tab.postMessage({ operatorKey: sessionStorage.operatorKey }, api);
    });
  }

  /** It gives up only when nothing has come for `timeoutMs`. */
  async #fetch(path, type, timeoutMs, post, key) {
    const headers = { Accept: type, Authorization: `Bearer ${key || sessionStorage.operatorKey}` };
    const { token } = sessionStorage;
    if (token) headers["Wakemap-Token"] = token;
    const call = new AbortController();
    const wait = () => setTimeout(() => call.abort(new Error("The craft has stopped answering.")), timeoutMs);
    let timer = wait();
    const response = await fetch(path, { ...post, headers, signal: call.signal, cache: "no-store" }).catch(() => {
      throw new Error("The craft does not answer.");
    });
    const { ok, status, body } = response;
    if (!ok) {
      const { error = `The craft answered ${status}.`, waiting_for: waitingFor, lost, token: rest } = await response.json().catch(() => ({}));
      if (lost && rest !== token) {
        // No craft will ever have all that the token names. The reply's token covers the rest.
        if (sessionStorage.token === token) {
          sessionStorage.token = rest;
          announce("Some batches that this screen has shown are lost, so its counts may fall.", "var(--alarm)");
        }
        return this.#fetch(path, type, timeoutMs, post, key);
      }
      throw Object.assign(new Error(REWORDED.find(([said]) => said.test(error))?.[1] ?? error), { status, waitingFor });
    }
    const transform = (chunk, out) => {
      if (sessionStorage.operatorKey) this.heardMs = performance.now(); // A long reply may outlast its key.
      clearTimeout(timer);
      timer = wait();
      out.enqueue(chunk);
    };
    return new Response(body.pipeThrough(new TransformStream({ transform, flush: () => clearTimeout(timer) })));
  }

  async #read(path) {
    let why = "It is in operator.key, in the fleet's folder. Ask whoever runs the fleet.";
    for (;;) {
      if (!sessionStorage.operatorKey) await this.#askForKey(why);
      try {
        if (sessionStorage.operatorKey.length > LONGEST_KEY) throw Object.assign(new Error("The key is too long."), { status: 401 });
        const body = await (await this.#fetch(path, "application/json", TIMEOUT_MS)).json();
        if (typeof body.token === "string" && body.digest) sessionStorage.token = body.token;
        this.#formerKey = null;
        return body;
      } catch (error) {
        // The token is of another fleet, which used to answer at this address.
        if (error.status === 400 && sessionStorage.token) this.forgetToken();
        if (error.status === 403) why = "That is a sensor key. The map needs an operator key.";
        else if (error.status !== 401) throw error;
        else if (this.heardMs === null) why = "The craft does not accept that key.";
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

/** The other end of `openAt`. Any other opener does not reply, and the key is then asked for. */
function takeOver() {
  return new Promise((resolve) => {
    onmessage = ({ source, data }) => {
      if (source !== opener || !data?.operatorKey) return;
      sessionStorage.operatorKey = data.operatorKey;
      resolve();
    };
    opener.postMessage(HANDOVER, "*");
    setTimeout(resolve, HANDOVER_MS);
  });
}
