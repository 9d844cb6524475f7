// Each pattern's colour: a function of the listing alone, so that all screens agree.
//
// The quarter of the compass gives a family of hues, which keeps opposed flows over 100° of hue
// apart. Quarters change at 38°, 128° and so on, where no round course can flicker between two.
// Within its family, a pattern takes the shade least like those of older patterns on its water.

const HUES = [210, 305, 55, 140]; // North, east, south and west. Red is left to alarms.
const SHADES = [0, 21, 42].flatMap((turn) => [-0.08, 0.02, 0.12].map((lift) => ({ turn, lift })));
const CHROMA = 0.15; // Between the two palettes'.
const DISTINCT = 0.2; // In OKLab. Thin lines need this much.
const OPPOSED_COUNT = 100; // Two such flows may lie in neighbouring quarters, and must never look alike.

/** By id. Dormant patterns choose last, so the period changes no other's colour. */
export function colours(patterns) {
  const order = (a, b) => (a.state === "dormant") - (b.state === "dormant") || a.first_seen - b.first_seen || (a.id < b.id ? -1 : 1);
  const chosen = [];
  for (const { id, course, extent } of patterns.toSorted(order)) {
    const hash = [...id].reduce((sum, letter) => Math.imul(sum ^ letter.charCodeAt(0), 16777619) >>> 0, 7) >>> 8;
    const near = chosen.map((elder) => [elder, shared(extent, elder.extent) * (opposed(course, elder.course) ? OPPOSED_COUNT : 1)]).filter(([, share]) => share);
    const shades = SHADES.map((_, n) => {
      const { turn, lift } = SHADES[(hash + n) % SHADES.length];
      const shade = { id, course, extent, lift, hue: HUES[Math.floor((course + 52) / 90) % 4] + turn };
      return { ...shade, clash: near.reduce((sum, [elder, share]) => sum + share * likeness(shade, elder), 0) };
    });
    chosen.push(shades.reduce((best, shade) => (shade.clash < best.clash ? shade : best)));
  }
  return new Map(chosen.map(({ id, lift, hue }) => [id, `oklch(calc(var(--tone) + ${lift} * var(--lift)) var(--chroma) ${hue})`]));
}

/** How much of the smaller box lies in the other, in thirds, so that a growing box seldom matters. */
function shared(a, b) {
  const area = ({ x0, y0, x1, y1 }) => Math.max(x1 - x0, 0) * Math.max(y1 - y0, 0);
  const both = area({ x0: Math.max(a.x0, b.x0), y0: Math.max(a.y0, b.y0), x1: Math.min(a.x1, b.x1), y1: Math.min(a.y1, b.y1) });
  return both && Math.ceil((3 * both) / Math.min(area(a), area(b)));
}

const opposed = (a, b) => Math.abs(Math.abs(a - b) - 180) < 30;

function likeness(a, b) {
  const apart = Math.hypot(a.lift - b.lift, 2 * CHROMA * Math.sin(((a.hue - b.hue) * Math.PI) / 360));
  return Math.max(0, 1 - apart / DISTINCT) ** 4;
}
