// What the address's fragment holds: `view`, `pattern`, `at`, `period` and `density`.
// A key is taken out at once.

const fragment = location.hash.slice(1);
const held = new URLSearchParams(fragment.includes("=") ? fragment : { key: fragment });
const query = new URLSearchParams(location.search);
if (query.has("key")) held.set("key", query.get("key"));
query.delete("key");

const written = (mark, entries) => (String(entries) && mark) + String(entries).replaceAll("%2C", ",");

export const address = {
  get: (name) => held.get(name) || null,

  /** A list of `length` numbers, or null. */
  numbers(name, length) {
    const values = (held.get(name) ?? "").split(",").map(parseFloat);
    return values.length === length && values.every((value) => Math.abs(value) <= 720) ? values : null;
  },

  /** Null removes the entry. Numbers are degrees. */
  set(name, value) {
    if (value === null) held.delete(name);
    else held.set(name, Array.isArray(value) ? value.map((deg) => deg.toFixed(6)) : value);
    history.replaceState(history.state, "", location.pathname + written("?", query) + written("#", held));
  },

  /** The fragment, with those of some more entries that have a value. */
  with: (more) => written("#", new URLSearchParams([...held, ...Object.entries(more).filter(([, value]) => value)])),

  take(name) {
    const value = this.get(name);
    this.set(name, null);
    return value;
  },
};

export const period = () => (address.get("period") === "all" ? "all" : "present");

addEventListener("hashchange", () => location.reload());
