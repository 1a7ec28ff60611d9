// A line over time, from zero.

import { svg } from "./dom.js";

const [WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [220, 130, 34, 216, 10, 108];
const compact = new Intl.NumberFormat("en", { notation: "compact" });

/** Returns the first of 2, 4, 10, 20, 40, … that is no smaller. @param {number} value */
function ceiling(value) {
  const power = 10 ** Math.floor(Math.log10(Math.max(1, value)));
  return [2, 4, 10].map((step) => step * power).find((top) => top >= value) ?? value;
}

/**
 * @param {string} label
 * @param {{ms: number, value: number | undefined}[]} points an unknown value leaves a gap
 * @param {number} spanMs how far back the plot goes from the last point
 */
export function plot(label, points, spanMs) {
  const endMs = points.at(-1)?.ms ?? 0;
  const top = ceiling(Math.max(0, ...points.map(({ value }) => value ?? 0)));
  const x = (/** @type {number} */ ms) => RIGHT - ((endMs - ms) / spanMs) * (RIGHT - LEFT);
  const y = (/** @type {number} */ value) => BOTTOM - (value / top) * (BOTTOM - TOP);
  const line = points.map(({ ms, value }, i) =>
    value === undefined
      ? ""
      : `${points[i - 1]?.value === undefined ? "M" : "L"}${x(ms).toFixed(1)} ${y(value).toFixed(1)}h0`,
  );
  return svg(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": label },
    [0, top / 2, top].flatMap((value) => [
      svg("line", { x1: LEFT, x2: RIGHT, y1: y(value), y2: y(value) }),
      svg("text", { x: LEFT - 6, y: y(value) + 4, "text-anchor": "end" }, compact.format(value)),
    ]),
    svg("text", { x: LEFT, y: HEIGHT - 4 }, `${spanMs / 60_000} min ago`),
    svg("text", { x: RIGHT, y: HEIGHT - 4, "text-anchor": "end" }, "now"),
    svg("path", { d: line.join("") }),
  );
}
