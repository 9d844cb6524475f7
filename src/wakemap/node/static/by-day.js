// A gate's or a zone's past days, as a chart and as a table. They are marked as in a report.

import { el, note, row } from "./dom.js";
import { count, dayName, figure, names, span } from "./units.js";

const WHOLE_DAY_H = 22;

/** A paragraph, if the station may lack rows of a reply's days. */
export function lacking({ missing = [] }) {
  const [days, craft] = [new Set(), new Set(missing.map((its) => its.craft))];
  for (const { day, last_day = day } of missing) for (let t = Date.parse(day); t <= Date.parse(last_day); t += 864e5) days.add(t);
  const which = days.size > 1 ? `${count(days.size)} of these days` : missing[0]?.day;
  return missing.length ? [el("p", "", el("strong", "", "Incomplete. "), `The station may lack rows of ${which}, from ${names([...craft])}.`)] : [];
}

/** A zone's mean, or all of a gate's passages in the hours that were watched. */
function trafficOf(day) {
  if ("vessels" in day) return { value: day.vessels, margin: day.margin, isWide: day.margin_cause };
  const [{ rightward, leftward }, causes] = [day.margins, Object.values(day.margin_causes)];
  const margin = [0, 1].map((end) => day.hours * (rightward[end] + leftward[end]));
  return { value: day.hours * (day.rightward + day.leftward), margin, isWide: causes.some(Boolean) };
}

/** Empty if the day has a figure. A short look that saw nothing is no zero. */
function whyBlank({ value, hours, missing }) {
  if (value || (hours >= WHOLE_DAY_H && !missing.length)) return "";
  return missing.length ? "missing" : hours ? "none seen" : "not watched";
}

const rounded = (value) => (value >= 10 ? count(Math.round(value)) : figure(Number(value.toPrecision(2))));

/** The chart and the table. */
export function byDay(reply) {
  if (!reply.periods) return [note("A chart holds up to 366 days.")];
  const days = reply.periods.map((day) => ({ ...day, ...trafficOf(day) }));
  const top = Math.max(...days.map(({ value, margin }) => Math.min(margin[1], 2 * value))) || 1;
  const widest = Math.max(...days.map(({ watched }) => watched));
  const mark = (tag, ...ends) => {
    const [element, [low, high]] = [el(tag), ends.map((end) => 100 * Math.min(end / top, 1))];
    Object.assign(element.style, { bottom: `${low}%`, height: `${high - low}%` });
    return element;
  };
  const said = (day) => whyBlank(day) || `${day.isWide ? span(day.margin) : rounded(day.value)}${day.missing.length ? ", incomplete" : ""}`;
  const columns = days.map((day) => {
    const kind = whyBlank(day) ? "unwatched" : day.hours < WHOLE_DAY_H || day.watched < 0.9 * widest ? "part" : "";
    const column = el("li", kind + (day.missing.length ? " incomplete" : ""), ...(whyBlank(day) ? [] : [mark("i", 0, day.value), mark("b", ...day.margin)]));
    return Object.assign(column, { title: `${dayName(day.from)}: ${said(day)}` });
  });
  const unit = "vessels" in reply ? "Vessels" : "Passages";
  const chart = el(
    "div",
    "",
    note(`${unit} by day${"vessels" in reply ? ", on average" : ", both ways"}. The top is ${rounded(top)}.`),
    el("ol", "days", ...columns),
    el("p", "quiet ends", ...[...new Set([reply.from, reply.to])].map((day) => el("span", "", dayName(day)))),
  );
  const rows = days.map((day) => row("td", "", dayName(day.from), said(day), day.hours ? `${rounded(day.hours)} h` : ""));
  const key = note("In the chart, lines are 95% margins. A hollow day was watched in part, a hatched one has no figure, and an amber one may lack rows.");
  return [chart, el("div", "", el("table", "tally", el("thead", "", row("th", "", "Day", unit, "Watched")), ...rows), key)];
}
