// What the address's fragment holds: `view`, `pattern`, `at`, `period`, `hour`, `from`, `to`, `density`
// and `boxes`; and a `gate`, a `zone`, or a `vessel` with how it is `sailing`. A key is taken out at once.

import { aheadOfUtcS, hourOfWeek } from "./units.js";

const A_MONDAY_T = Date.UTC(2024, 0, 1) / 1000;
const WEEK_S = 7 * 86_400;
const MOST_WEEKS = 3900; // No craft takes a time after 2100, whatever the browser's clock says.
const fragment = location.hash.slice(1);
const held = new URLSearchParams(fragment.includes("=") ? fragment : { key: fragment });
const query = new URLSearchParams(location.search);
if (query.has("key")) held.set("key", query.get("key"));
query.delete("key");

const written = (mark, entries) => (String(entries) && mark) + String(entries).replaceAll("%2C", ",");

export const address = {
  get: (name) => held.get(name) || null,

  /** A list of numbers, or null. With a `length`, it has so many. */
  numbers(name, length) {
    const values = (held.get(name) ?? "").split(",").map(parseFloat);
    return values.length === (length ?? values.length) && values.every((value) => Math.abs(value) <= 720) ? values : null;
  },

  /** Null removes the entry. Numbers are degrees. */
  set(name, value) {
    if (value === null) held.delete(name);
    else held.set(name, Array.isArray(value) ? value.map((deg) => deg.toFixed(6)) : value);
    history.replaceState(history.state, "", location.pathname + written("?", query) + written("#", held));
  },

  /** The fragment, with those of some more entries that have a value. */
  with: (more) => written("#", new URLSearchParams([...held, ...Object.entries(more).filter(([, value]) => value)])),

  /** The button of that id turns the entry on and off. */
  switchBy(name, changed) {
    const button = Object.assign(document.getElementById(name), { ariaPressed: Boolean(this.get(name)) });
    button.onclick = () => {
      this.set(name, this.get(name) ? null : "on");
      button.ariaPressed = Boolean(this.get(name));
      changed();
    };
  },

  take(name) {
    const value = this.get(name);
    this.set(name, null);
    return value;
  },
};

export const period = () => (["all", "dates"].includes(address.get("period")) ? address.get("period") : "present");

export const isPast = () => period() === "dates";

/** The first and the last day, as they were given. */
export const days = () => ({ from: address.get("from") ?? "", to: address.get("to") ?? "" });

/** The chosen hour of the week, from Monday 00:00 in the fleet's time zone, or null. */
export const hour = () => (period() === "present" && /^\d{1,3}$/.test(address.get("hour")) ? address.get("hour") % 168 : null);

/** The middle of the latest such hour, as for `--at`: the clocks may have changed since an earlier one. */
function latestT() {
  const firstT = A_MONDAY_T + 3600 * (hour() + 0.5) - aheadOfUtcS();
  return firstT + WEEK_S * Math.min(Math.max(Math.floor((Date.now() / 1000 - firstT) / WEEK_S), 0), MOST_WEEKS);
}

/** The query that asks for the chosen time. */
export const when = () => (isPast() ? String(new URLSearchParams(days())) : hour() === null ? `period=${period()}` : `at=${latestT()}`);

export const periodName = () => (hour() === null ? { present: "Now", all: "All time", dates: "Dates" }[period()] : hourOfWeek(hour()));

// The list of patterns sees to a step back from a pick.
addEventListener("popstate", ({ state }) => state?.isBeforePick || location.reload());
