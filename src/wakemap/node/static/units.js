// SI in, a navigator's units out.

export const NAUTICAL_MILE_M = 1852;
const NAMED = 8;
const DAYS = ["Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun"];

const pad = (value, width) => String(value).padStart(width, "0");

export const knots = (speedMS) => `${((speedMS * 3600) / NAUTICAL_MILE_M).toFixed(1)} kn`;

/** No speed is under 0, so a margin that would reach there is given as a range. */
export const speedMargin = (speedMS, marginMS) => (marginMS > speedMS ? `0–${knots(speedMS + marginMS)}` : `±${knots(marginMS)}`);

export const courseOf = (vx, vy) => (Math.atan2(vx, vy) * 180) / Math.PI;

export const course = (deg) => `${pad((Math.round(deg) + 360) % 360, 3)}°T`;

export const count = (n) => n.toLocaleString("en-GB");

export const figure = (value) => String(value >= 100 ? Math.round(value) : Number((Math.round(value * 1000) / 1000).toPrecision(3)));

export const density = (perKm2) => String(Number(perKm2.toPrecision(2)));

/** A wide margin, rounded outwards to one or two digits of its high end. `ranges.py` does the same. */
export function span([low, high]) {
  const decimals = high >= 10 ? 0 : high >= 0.3 ? 1 : 2;
  const [least, most] = [low, high].map((end) => Number((end * 10 ** decimals).toFixed(6)));
  return [Math.floor(least), Math.max(Math.ceil(most), 1)].map((end) => (end / 10 ** decimals).toFixed(end ? decimals : 0)).join("–");
}

export const percent = (share) => (share && share < 0.005 ? "<1%" : `${Math.round(share * 100)}%`);

export const names = (all) => all.slice(0, NAMED).join(", ") + (all.length > NAMED ? ` and ${all.length - NAMED} more` : "");

/** The fleet's time zone. A timetable was learned by the clocks as they stood at `newestT`. */
export const local = { timeZone: "UTC", newestT: 0 };

const formats = {};

/** A browser's list of zones may be older than the craft's. */
export function isKnownZone(timeZone) {
  try {
    return Boolean(formats[timeZone] ?? new Intl.DateTimeFormat("en-US", { timeZone }));
  } catch {
    return false;
  }
}

/** What the fleet's clocks showed, as `2020-12-01 13:30:00 EST`. */
export function moment(unixS) {
  const [date, { timeZone }] = [new Date(unixS * 1000), local];
  if (Number.isNaN(date.getTime())) return "?";
  const digits = Object.fromEntries(["month", "day", "hour", "minute", "second"].map((part) => [part, "2-digit"]));
  formats[timeZone] ??= new Intl.DateTimeFormat("en-US", { ...digits, year: "numeric", hourCycle: "h23", timeZone, timeZoneName: "short" });
  const its = Object.fromEntries(formats[timeZone].formatToParts(date).map(({ type, value }) => [type, value]));
  return `${its.year}-${its.month}-${its.day} ${its.hour}:${its.minute}:${its.second} ${its.timeZoneName}`;
}

export const clock = (unixS) => moment(unixS).slice(11, 19);

export const zoneName = (unixS = local.newestT) => moment(unixS).slice(20);

export const aheadOfUtcS = () => Date.parse(`${moment(local.newestT).slice(0, 19).replace(" ", "T")}Z`) / 1000 - Math.floor(local.newestT);

export const hourOfWeek = (hour) => `${DAYS[Math.floor(hour / 24)]} ${pad(hour % 24, 2)}–${pad((hour % 24) + 1, 2)} ${zoneName()}`;

export const dayName = (day) => `${DAYS[(new Date(day).getUTCDay() + 6) % 7]} ${day}`;

export const daysBetween = (first, last) => (Date.parse(last) - Date.parse(first)) / 86_400_000;

export const sentence = (words) => `${words[0].toUpperCase()}${words.slice(1)}.`;

export function age(seconds) {
  if (seconds < 100) return `${Math.floor(seconds)} s`;
  if (seconds < 6000) return `${Math.floor(seconds / 60)} min`;
  if (seconds < 172800) return `${Math.floor(seconds / 3600)} h`;
  return `${Math.floor(seconds / 86400)} d`;
}

function degreesMinutes(deg, width, signs, decimals) {
  const scale = 10 ** decimals;
  const total = Math.round(Math.abs(deg) * 60 * scale);
  const minutes = ((total % (60 * scale)) / scale).toFixed(decimals);
  const whole = Math.floor(total / (60 * scale));
  return `${pad(whole, width)}°${pad(minutes, decimals ? decimals + 3 : 2)}′${signs[deg < 0 ? 1 : 0]}`;
}

export const latitude = (deg, decimals = 2) => degreesMinutes(deg, 2, "NS", decimals);

export const longitude = (deg, decimals = 2) => degreesMinutes(near(deg, 0), 3, "EW", decimals);

export const position = ({ lat, lng }) => `${latitude(lat)} ${longitude(lng)}`;

/** The same meridian, written within 180° of `centre`, so an area may span the date line. */
export const near = (lon, centre) => lon - 360 * Math.round((lon - centre) / 360);

/** The 95% half-widths of speed and course, from a covariance. `wakemap velocity` does the same. */
export function margins(vx, vy, [[xx, xy], [, yy]]) {
  const heading = Math.atan2(vy, vx);
  const [cos, sin] = [Math.cos(heading), Math.sin(heading)];
  const along = xx * cos * cos + 2 * xy * cos * sin + yy * sin * sin;
  const half = (variance) => 1.96 * Math.sqrt(Math.max(0, variance));
  const turn = Math.atan2(half(xx + yy - along), Math.hypot(vx, vy));
  return { speed: half(along), turnDeg: Math.ceil((turn * 180) / Math.PI) };
}
