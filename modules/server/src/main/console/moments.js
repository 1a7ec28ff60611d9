// Dates as people type and read them, in a named zone. Instants stay text, to the microsecond.

const SECOND_MS = 1000;
const DAY_MS = 86_400_000;
const FIRST_INSTANT = "0000-01-01T00:00:00Z";
const LAST_INSTANT = "9999-12-31T23:59:59.999999Z";
const TYPED =
  /^(\d{4}-\d\d-\d\d)(?:[T ]+(\d\d:\d\d)(:\d\d)?(\.\d{1,9})? *(Z|[+-][01]\d(?::?[0-5]\d)?)?)?$/i;

/** @type {Map<string, Intl.DateTimeFormat>} */
const formats = new Map();

/** Returns how far a zone's clocks are ahead of UTC. @param {number} ms @param {string} zone */
function offsetMs(ms, zone) {
  const format =
    formats.get(zone) ??
    new Intl.DateTimeFormat("en", { timeZone: zone, timeZoneName: "longOffset" });
  formats.set(zone, format);
  const [, sign, hours = 0, minutes = 0, seconds = 0] =
    /GMT(?:([+-])(\d\d):(\d\d)(?::(\d\d))?)?/.exec(format.format(ms)) ?? [];
  return (sign === "-" ? -1 : 1) * (+hours * 3600 + +minutes * 60 + +seconds) * SECOND_MS;
}

/**
 * Returns the last whole second at which a zone's clocks had not passed a reading. If they were
 * put back and showed it twice, that is the second time; if they skipped it, just before the jump.
 * @param {number} readingMs
 * @param {string} zone
 */
function lastSecondAt(readingMs, zone) {
  const notPassed = (/** @type {number} */ ms) => ms + offsetMs(ms, zone) <= readingMs;
  const [early, late] = candidates(readingMs, zone).sort((a, b) => a - b);
  return notPassed(late) ? late : lastSecond(notPassed, [early, late]);
}

/** Places a reading by the offsets of the day before and the day after. @param {number} readingMs @param {string} zone */
function candidates(readingMs, zone) {
  return [-DAY_MS, DAY_MS].map((shift) => readingMs - offsetMs(readingMs + shift, zone));
}

/**
 * If clocks showed a reading twice, returns both times, and when they were put back.
 * @param {number} readingMs @param {string} zone
 */
function repetition(readingMs, zone) {
  const [first, second] = candidates(readingMs, zone);
  if (first === second || [first, second].some((ms) => ms + offsetMs(ms, zone) !== readingMs)) {
    return undefined;
  }
  const unchanged = (/** @type {number} */ ms) => offsetMs(ms, zone) === offsetMs(first, zone);
  return { first, second, back: lastSecond(unchanged, [first, second]) + SECOND_MS };
}

/** Finds where a test that holds at the start of a range stops. @param {(ms: number) => boolean} holds @param {number[]} range */
function lastSecond(holds, range) {
  let [early, late] = range;
  while (late - early > SECOND_MS) {
    const middle = early + Math.floor((late - early) / 2 / SECOND_MS) * SECOND_MS;
    [early, late] = holds(middle) ? [middle, late] : [early, middle];
  }
  return early;
}

/**
 * Reads a moment: nothing or "now", a transaction number, a date, or a date and a time. A day, a
 * minute or a second in the zone means its last microsecond, so that the time shown for a change
 * includes that change. With a fraction or an offset it means that very instant.
 * @param {string} typed
 * @param {string} zone
 * @param {number} nowMs
 * @returns {{asOf?: number | string, meaning: string, toCome?: true}} without `asOf`, the newest basis
 */
export function parseMoment(typed, zone, nowMs = Date.parse(LAST_INSTANT)) {
  const text = typed.trim();
  if (/^(now)?$/i.test(text)) {
    return { meaning: "Now" };
  }
  const [, number] = /^t? ?(\d{1,15})$/i.exec(text) ?? [];
  if (number) {
    return { asOf: Number(number), meaning: `After transaction ${Number(number)}` };
  }
  const [, date, time, seconds, fraction, offset] = TYPED.exec(text) ?? [];
  const exact = Boolean(fraction || offset);
  const reading = `${date}T${time ?? "23:59"}${seconds ?? (exact ? ":00" : ":59")}`;
  const readingMs = Date.parse(`${reading}Z`);
  if (Number.isNaN(readingMs) || !new Date(readingMs).toISOString().startsWith(reading)) {
    throw new Error(`"${text}" is not a date or a transaction number. ${whatToType(text)}`);
  }
  const ms = offset
    ? Date.parse(
        reading + offset.toUpperCase().replace(/(\d\d):?(\d\d)?/, (_, h, m) => `${h}:${m ?? "00"}`),
      )
    : lastSecondAt(readingMs, zone);
  const asOf = instantAt(ms, exact ? fraction : ".999999");
  const meaning = exact
    ? `${formatExactly(asOf, zone)} in ${zone}`
    : `End of ${date}${time ? ` ${time}${seconds ?? ""}` : ""} in ${zone}`;
  return Date.parse(asOf) > nowMs
    ? { meaning: `${meaning} is still to come, so this is now, and may yet change`, toCome: true }
    : { asOf, meaning };
}

/**
 * Returns the first and the last instant of a day, a minute or a second in a zone. If clocks were put
 * back between the two, they may have shown earlier times in `under`, and later ones in `over`. Each
 * of those lies strictly between its two instants.
 * @param {string} typed @param {string} zone
 */
export function parseSpan(typed, zone) {
  const [, date, time, seconds, fraction, offset] = TYPED.exec(typed.trim()) ?? [];
  if (!date) {
    throw new Error(`"${typed}" is not a date. Type one as 2024-05-20, or 2024-05-20 14:30.`);
  }
  const last = String(parseMoment(typed, zone, Number.POSITIVE_INFINITY).asOf);
  const startMs = Date.parse(`${date}T${time ?? "00:00"}${seconds ?? ":00"}Z`);
  const endMs = Date.parse(`${date}T${time ?? "23:59"}${seconds ?? (fraction ? ":00" : ":59")}Z`);
  const [start, end] = offset ? [] : [startMs, endMs].map((ms) => repetition(ms, zone));
  const firstMs = start?.first ?? lastSecondAt(startMs - SECOND_MS, zone) + SECOND_MS;
  const first = offset || (fraction && !start) ? last : instantAt(firstMs, fraction ?? ".000");
  // A year outside 0000 to 9999 is written with a sign, and no stored instant has one.
  if (first.startsWith("+") || last.startsWith("-")) {
    throw new Error(
      `"${typed}" is outside the years 0000 to 9999 in UTC, where every instant lies.`,
    );
  }
  return {
    first: first.startsWith("-") ? FIRST_INSTANT : first,
    last: last.startsWith("+") ? LAST_INSTANT : last,
    under: start && [
      instantAt(start.back - SECOND_MS, ".999999"),
      instantAt(start.second, fraction),
    ],
    over: end && [instantAt(end.first, fraction ?? ".999999"), instantAt(end.back)],
  };
}

/** @param {number} ms a whole second */
function instantAt(ms, fraction = "") {
  return `${new Date(ms).toISOString().slice(0, -5)}${fraction}Z`;
}

/** Offers the readings of a date whose year comes last. @param {string} text */
function whatToType(text) {
  const [, first, second, year] = /^(\d\d?)[/.-](\d\d?)[/.-](\d{4})$/.exec(text) ?? [];
  const readings = [
    [second, first],
    [first, second],
  ]
    .map(([month = "", day = ""]) => `${year}-${month.padStart(2, "0")}-${day.padStart(2, "0")}`)
    .filter((date) => new Date(date).toJSON()?.startsWith(date));
  return readings.length > 0
    ? `Type the year, the month and the day: ${[...new Set(readings)].join(" or ")}.`
    : "Type a date as 2024-05-20, a time as 2024-05-20 14:30, or a transaction as t42.";
}

/** Writes an instant as a zone's clocks showed it. @param {string} instant @param {string} zone */
export function formatInstant(instant, zone) {
  const ms = Date.parse(instant);
  return new Date(ms + offsetMs(ms, zone)).toISOString().replace(/T(.{8}).*/, " $1");
}

/** As `formatInstant`, with any fraction of a second. @param {string} instant @param {string} zone */
export function formatExactly(instant, zone) {
  return formatInstant(instant, zone) + (/\.\d*[1-9]\d*/.exec(instant)?.[0] ?? "");
}

/** Writes the same instant in ISO 8601, with a zone's offset. @param {string} instant @param {string} zone */
export function formatWithOffset(instant, zone) {
  const offset = offsetMs(Date.parse(instant), zone);
  const size = new Date(Math.abs(offset)).toISOString().slice(11, 19).replace(/:00$/, "");
  const fraction = /\.\d+/.exec(instant)?.[0] ?? "";
  const reading = formatInstant(instant, zone).replace(" ", "T");
  return `${reading}${fraction}${offset < 0 ? "-" : "+"}${size}`;
}

/**
 * Rewrites the instants of a tuple.
 * @template T
 * @param {T[]} tuple
 * @param {string[] | undefined} slots the type of each place, or one for all
 * @param {(instant: string) => string} write
 */
export function mapInstants(tuple, slots, write) {
  return tuple.map((item, i) =>
    item !== null && (slots?.[i] ?? slots?.[0]) === "instant" ? write(String(item)) : item,
  );
}
