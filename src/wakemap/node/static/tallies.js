// The answers to a sketch, for the click panel. `who(pattern, courseDeg)` makes a pattern's label.

import { byDay, lacking } from "./by-day.js";
import { arrow, el, note, remedies, row } from "./dom.js";
import { LEAST_CHANCE } from "./sketch.js";
import { figure, knots, percent, position, sentence, span } from "./units.js";

const RARE = 0.01;
const ODD = 0.01;
const WAYS = { map: "With the traffic", straight: "Straight on", other: "Any other way" };

const range = (margin) => margin.map(figure).join("–");

/** `sides` have each column's heading, field and margin, and the margin's cause if it is wide. */
function counts(reply, sides, who, meaning) {
  const isPast = "hours" in reply;
  if (reply.note) return [el("p", "", el("strong", "", "No figures. "), sentence(reply.note)), ...lacking(reply)];
  if (!reply.watched) return [el("p", "", el("strong", "", "Not watched. "), "No sensor has looked here, so it is not known to be empty.")];
  const figures = (own) => sides.map(([, field]) => figure(own[field]));
  const total = (own) => sides.reduce((sum, [, field]) => sum + own[field], 0);
  const common = (reply.patterns ?? []).filter((own) => total(own) >= RARE * total(reply));
  const line = (className, title, cell) => {
    const cells = sides.map(([, field, margin, cause]) => cell(figure(reply[field]), margin, cause));
    return cells.some(Boolean) ? [row("td", className, title, ...cells, "")] : [];
  };
  const totals = [
    ...line("", "All traffic", (guess, margin, cause) => (cause ? span(margin) : guess)),
    ...line("quiet margins", "95% margin", (_, margin, cause) => (cause ? "" : range(margin))),
    ...line("quiet", "Best guess", (guess, _, cause) => (cause ? guess : "")),
  ];
  const table = el(
    "table",
    "tally",
    el("thead", "", row("th", "", isPast ? "" : "Pattern", ...sides.map(([heading]) => heading), isPast ? "" : "Speed")),
    el("tbody", "", ...totals),
    ...common.map((own) => el("tbody", "", row("td", "", who(own.pattern, null), ...figures(own), knots(own.speed)))),
  );
  const partly = el("p", "", el("strong", "", `Only ${percent(reply.watched)} of it was watched. `), "The rest may have more traffic.");
  const [chart = "", rows = ""] = isPast ? byDay(reply) : [];
  const hours = isPast ? ` That is the mean of the ${figure(reply.hours)} h that were watched.` : "";
  return [...lacking(reply), ...(reply.watched < 0.995 ? [partly] : []), chart, table, note(meaning + hours), ...remedies(...sides.map(([, , , cause]) => cause)), rows].filter(Boolean);
}

export const tallies = {
  gate({ gate: reply }, who, { rightwardDeg }) {
    const side = (field, deg) => [Object.assign(el("span", "side", arrow("inherit", deg), "an hour"), { title: field }), field, reply.margins[field], reply.margin_causes[field]];
    return counts(reply, [side("rightward", rightwardDeg), side("leftward", rightwardDeg + 180)], who, "The vessels that cross the line each way.");
  },

  zone: ({ zone: reply }, who) => counts(reply, [["Vessels", "vessels", reply.margin, reply.margin_cause]], who, "The vessels under way in it, on average."),

  vessel({ forecast, match }, who) {
    const [[vessel], [{ patterns, rarity, text }], { seconds }] = [forecast.vessels, match.vessels, forecast];
    const end = ({ lon, lat }) => position({ lng: lon.at(-1), lat: lat.at(-1) });
    const verdict = patterns[0].pattern === null ? "It follows no pattern, and the map knows too little traffic along its track to judge it." : "The map finds nothing odd.";
    const rows = vessel.paths.filter(({ weight }) => weight >= LEAST_CHANCE).map((path) => row("td", "quiet", WAYS[path.kind], percent(path.weight), end(path)));
    return [
      el("p", "", `In ${seconds.at(-1) / 60} min, near `, el("strong", "", end(vessel))),
      el("table", "tally", ...rows),
      note("Dots are the best guess. Each way that it may go has an ellipse that holds it nine times in ten."),
      el("table", "tally", el("thead", "", row("th", "", "It may be following", "Weight")), ...patterns.map(({ pattern, weight }) => row("td", "", who(pattern, null), percent(weight)))),
      rarity <= ODD ? el("p", "", el("strong", "", "Odd. "), text) : el("p", "", verdict),
      note("That is if it has held this course and speed for 90 s. In a real harbour the map misses most faults."),
    ];
  },
};
