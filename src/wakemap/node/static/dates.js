// The range of past days, which only a shore station answers for.

import { address, days, isPast, when } from "./address.js";
import { lacking } from "./by-day.js";
import { button, byId, patch } from "./dom.js";
import { daysBetween, figure, local, moment, names, sentence } from "./units.js";

const SUGGESTED_DAYS = 7;
const ENDS = { from: "first", to: "last" };

export class Dates {
  isAtStation = false;
  #session;
  #changed;
  /** Null until the craft has answered. */
  #stations = null;
  /** The station's last reply or refusal, and the days that it was asked for. */
  #told = {};

  constructor(session, changed) {
    [this.#session, this.#changed] = [session, changed];
    for (const end in ENDS) byId("dates").elements[end].value = days()[end];
    byId("dates").onsubmit = (event) => event.preventDefault();
    byId("dates").onchange = ({ target }) => {
      address.set(target.name, target.value);
      changed();
    };
    byId("dates-note").onclick = byId("log-note").onclick = ({ target }) => {
      if (target.tagName !== "BUTTON") return;
      if (target.value) session.openAt(target.value);
      else changed();
    };
  }

  /** Why the chosen days cannot be asked for, if they cannot. */
  get trouble() {
    if (!isPast()) return "";
    if (!this.#stations) return "Asking the craft…";
    if (!this.isAtStation) return this.#elsewhere("answers for past days");
    if (!days().from && !days().to) return "Asking the station…";
    for (const [end, day] of Object.entries(days())) {
      if (!day) return `The ${ENDS[end]} day is incomplete, or not in the calendar. Give its day, month and year.`;
      // The field takes only a day that exists.
      if (day !== byId("dates").elements[end].value) return `The ${ENDS[end]} day, “${day.slice(0, 40)}”, is no date. Choose one.`;
    }
    return daysBetween(days().from, days().to) < 0 ? "The last day is before the first. Change one of them." : "";
  }

  #elsewhere(does) {
    const remedy = this.#stations.length ? `Ask ${names(this.#stations.map(({ name }) => name))}.` : "This fleet has none. “wakemap add DIR --shore” makes one.";
    return `Only a shore station ${does}. ${remedy}`;
  }

  know({ craft, served_by: me }) {
    this.#stations = craft.filter(({ station, retired }) => station && !retired);
    this.isAtStation = craft.some(({ name, station }) => station && name === me);
    if (!this.isAtStation) patch(byId("log-note"), ...(this.#stations.length ? [this.#elsewhere("keeps a lasting log"), " ", ...this.#offers()] : []));
    this.#show();
  }

  #offers() {
    return this.#stations.filter(({ api }) => api).slice(0, 3).map(({ name, api }) => button(api, `Open at ${name}`));
  }

  /** Where no days are chosen, takes the last that were measured, as a report does. */
  async suggest() {
    if (!this.isAtStation || days().from || days().to) return;
    const today = moment(local.newestT).slice(0, 10);
    const { measured: [first, last] = [today, today] } = await this.#session.ask(`v1/density?columns=1&rows=1&from=${today}&to=${today}`);
    const from = new Date(Math.max(Date.parse(first), Date.parse(last) - (SUGGESTED_DAYS - 1) * 86_400_000)).toISOString().slice(0, 10);
    if (!isPast() || days().from || days().to) return;
    for (const [end, day] of Object.entries({ from, to: last })) address.set(end, (byId("dates").elements[end].value = day));
    this.#changed();
  }

  /** The time has changed, or is asked for again. */
  follow() {
    this.tell(null, null);
  }

  /** `reply` is the density of the water in view, or an error. */
  tell(asked, reply) {
    this.#told = { asked, reply };
    this.#show();
  }

  #show() {
    patch(byId("dates-note"), ...this.#words());
  }

  #words() {
    const { asked, reply } = this.#told;
    if (this.trouble) return [this.trouble, ...(this.#stations && !this.isAtStation ? this.#offers() : [])];
    if (asked !== when()) return ["Asking the station…"];
    const again = button("", "Ask again");
    if (reply instanceof Error) return [`These days cannot be read: ${reply.message}`, again];
    const count = daysBetween(reply.from, reply.to) + 1;
    const said = reply.note ? sentence(reply.note) : `The mean of about ${figure(Math.round(reply.hours) || reply.hours)} h that were watched, in ${count} day${count > 1 ? "s" : ""} of ${reply.time_zone}.`;
    return [said, ...lacking(reply), ...(reply.missing.length || reply.note ? [again] : [])];
  }
}
