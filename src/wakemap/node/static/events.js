// What has happened since the page opened: a log, and passing notices over the map.

import { byId, el } from "./dom.js";
import { clock } from "./units.js";

const LOGGED = 200;
const SHOWN = 3;
const SHOWN_FOR_MS = 12_000;

export function record(text) {
  const log = byId("events");
  log.prepend(el("li", "", el("time", "", clock(new Date())), text));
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
