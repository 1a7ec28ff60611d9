import assert from "node:assert/strict";
import { test } from "node:test";
import { send } from "../../main/console/api.js";
import { reading, sample, zoneTroubles } from "../../main/console/cluster.js";
import { changesCsv, csv } from "../../main/console/csv.js";
import { Numeral, parseEdn } from "../../main/console/edn.js";
import { tenureBy } from "../../main/console/holders.js";
import { formatInstant, parseMoment, parseSpan } from "../../main/console/moments.js";
import { align, differences } from "../../main/console/rows.js";
import { findShape, kindOf, tabulate } from "../../main/console/shape.js";

test("a day to search in runs from its first instant to its last, however long it was", () => {
  /** @param {string} typed @param {string} zone */
  const ends = (typed, zone) => [parseSpan(typed, zone).first, parseSpan(typed, zone).last];
  assert.deepEqual(ends("2024-03-10", "America/New_York"), [
    "2024-03-10T05:00:00.000Z",
    "2024-03-11T03:59:59.999999Z",
  ]);
  // Midnight was skipped.
  assert.equal(ends("2017-10-15", "America/Sao_Paulo")[0], "2017-10-15T03:00:00.000Z");
  assert.deepEqual(ends("2999-01-01 10:30", "UTC"), [
    "2999-01-01T10:30:00.000Z",
    "2999-01-01T10:30:59.999999Z",
  ]);
});

test("a date alone is the last microsecond of that day in the zone", () => {
  for (const [day, zone, instant] of [
    ["2024-05-20", "UTC", "2024-05-20T23:59:59.999999Z"],
    ["2024-05-20", "Asia/Kathmandu", "2024-05-20T18:14:59.999999Z"],
    ["2024-03-10", "America/New_York", "2024-03-11T03:59:59.999999Z"],
    // The last hour came twice; midnight was skipped; midnight came twice; the last hour was skipped.
    ["2018-02-17", "America/Sao_Paulo", "2018-02-18T02:59:59.999999Z"],
    ["2017-10-14", "America/Sao_Paulo", "2017-10-15T02:59:59.999999Z"],
    ["2023-11-04", "America/Havana", "2023-11-05T03:59:59.999999Z"],
    ["2024-03-30", "America/Nuuk", "2024-03-31T00:59:59.999999Z"],
  ]) {
    assert.equal(parseMoment(day, zone).asOf, instant, `${day} in ${zone}`);
  }
});

test("in every zone the next microsecond is another day", () => {
  for (const zone of Intl.supportedValuesOf("timeZone")) {
    const calendar = new Intl.DateTimeFormat("en-CA", { timeZone: zone });
    for (let ms = Date.UTC(2022, 0, 1); ms < Date.UTC(2023, 0, 1); ms += 86_400_000) {
      const day = new Date(ms).toISOString().slice(0, 10);
      const endMs = Date.parse(String(parseMoment(day, zone).asOf));
      assert.equal(calendar.format(endMs), day, zone);
      assert.ok(calendar.format(endMs + 1) > day, `${day} in ${zone}`);
    }
  }
});

test("other moments", () => {
  const read = (/** @type {string} */ typed) => parseMoment(typed, "Europe/Paris").asOf;
  assert.equal(read(" Now "), undefined);
  assert.equal(read("42"), 42);
  assert.equal(read("2024-05-20 14:30"), "2024-05-20T12:30:59.999999Z");
  assert.equal(read("2024-05-20 14:30:05"), "2024-05-20T12:30:05.999999Z");
  assert.equal(read("2024-05-20 14:30:05.25"), "2024-05-20T12:30:05.25Z");
  assert.equal(read("2024-05-20T14:30:05.000123+0530"), "2024-05-20T09:00:05.000123Z");
  assert.equal(read("2024-05-20 14:30:05 -03"), "2024-05-20T17:30:05Z");
  assert.equal(formatInstant("2024-05-20T22:30:00.999999Z", "Europe/Paris"), "2024-05-21 00:30:00");
  assert.match(
    parseMoment("2024-05-20", "UTC", Date.UTC(2024, 4, 20, 12)).meaning,
    /may yet change/,
  );
  for (const typed of [
    "2024-02-30",
    "05/06/2024",
    "2024-05-20 24:00",
    "2024-05-20 10:00+99",
    "-1",
  ]) {
    assert.throws(() => read(typed), /is not a date/, typed);
  }
});

test("CSV keeps numbers exact and lets no formula start a cell", async () => {
  const row = [
    "=1+1",
    " @x",
    "-2+3",
    "\t",
    "'a",
    'a"\n,',
    new Numeral("-12.50", true),
    new Numeral("9223372036854775807", true),
    new Numeral("0.30000000000000004", false),
    null,
    [1],
  ];
  assert.deepEqual(
    Buffer.from(await csv([row]).arrayBuffer()).toString(),
    `\uFEFF"'=1+1","' @x","'-2+3","'\t","''a","a""\n,",-12.50,"'9223372036854775807",0.30000000000000004,,"[1]"\r\n`,
  );
});

test("a CSV row of one nil is no blank line", async () => {
  assert.equal(await csv([["a"], [null]]).text(), '"a"\r\n""\r\n');
});

test("CSV guards the text that a spreadsheet would turn into something else, and no other", async () => {
  const written = async (/** @type {string} */ text) => (await csv([[text]]).text()).trim();
  const altered = "0012345|1.50|12E3|1-2|3/4|(5)|50%|$5|1,000|9:30 pm|MAR1|2 June|true|#N/A";
  for (const text of altered.split("|")) {
    assert.equal(await written(text), `"'${text}"`);
  }
  for (const text of ["C-1001", "2 Main Street", "May", "peer-1/admin", "2024-05-28T15:30:00Z"]) {
    assert.equal(await written(text), `"${text}"`);
  }
});

test("a stored date reaches a spreadsheet as a date, and its look-alike as text", async () => {
  const stamp = {
    t: 1,
    instant: "2024-05-01T00:00:00.000Z",
    author: "x",
    user: null,
    reason: null,
  };
  const change = { ...stamp, e: 5, a: "a/b", v: "2024-03-31", added: true };
  for (const [type, cell] of [
    ["date", ',"2024-03-31",'],
    ["string", `,"'2024-03-31",`],
  ]) {
    const attributes = /** @type {any} */ (new Map([["a/b", { type }]]));
    const file = await changesCsv([change], attributes, () => undefined, "UTC").text();
    assert.ok(file.includes(cell), file);
  }
});

test("EDN tells a decimal from a text", () => {
  assert.deepEqual(
    parseEdn('{:result [["1.50" 1.50M 2 0.5 :a/b nil #{true} #inst "2024" "[\\"\\n"]], :next nil}'),
    {
      result: [
        [
          ...["1.50", new Numeral("1.50", true), new Numeral("2", true), new Numeral("0.5", false)],
          ...["a/b", null, [true], "2024", '["\n'],
        ],
      ],
      next: null,
    },
  );
});

test("rows line up across a rename, and differences keep their parts", () => {
  const schema = (/** @type {string} */ status) =>
    new Map(
      [status, "parts", "body"].map((ident, id) => {
        const part = ident === "parts";
        return [ident, { id, ident, type: "any", many: part, unique: false, component: part }];
      }),
    );
  const part = (/** @type {number} */ id, /** @type {string} */ body) => ({ "db/id": id, body });
  const rows = align(
    {
      tree: { "db/id": 1, old: "open", parts: [part(2, "a"), part(3, "b"), part(4, "c")] },
      attributes: schema("old"),
    },
    {
      tree: { "db/id": 1, new: "open", parts: [part(2, "a"), part(4, "d")] },
      attributes: schema("new"),
    },
  );
  assert.equal(rows.length, 7);
  assert.deepEqual(
    differences(rows).map((row) => [row.e, row.attribute.ident, row.before, row.after]),
    [
      [1, "parts", 3, undefined],
      [3, "body", "b", undefined],
      [1, "parts", 4, 4],
      [4, "body", "c", "d"],
    ],
  );
});

test("a part that moves within a record differs only in its links", () => {
  const attributes = new Map(
    ["parts", "body"].map((ident, id) => {
      const part = ident === "parts";
      return [ident, { id, ident, type: "any", many: part, unique: false, component: part }];
    }),
  );
  const note = { "db/id": 3, body: "a" };
  const rows = align(
    { tree: { "db/id": 1, parts: [{ "db/id": 2, body: "b" }, note] }, attributes },
    { tree: { "db/id": 1, parts: [{ "db/id": 2, body: "b", parts: [note] }] }, attributes },
  );
  assert.deepEqual(
    rows.filter((row) => row.changed).map((row) => [row.e, row.before, row.after, row.moved]),
    [
      [2, undefined, 3, true],
      [1, 3, undefined, true],
    ],
  );
});

test("every find form becomes a table", () => {
  /** @type {[string, any, string[], any[][]][]} */
  const cases = [
    ["[:find ?a (sum  ?b) :where]", [[1, 2]], ["?a", "(sum ?b)"], [[1, 2]]],
    ["[:find [?a ...] :in $]", [[1, 2]], ["?a"], [[[1, 2]]]],
    ["[:find [?a ?b] :where]", [1, 2], ["?a", "?b"], [[1, 2]]],
    ["; ] \n[:find (pull ?e [:a]) . :where]", null, ["(pull ?e [:a])"], []],
    ["{:where [] :find [?a .]}", false, ["?a"], [[false]]],
    ["[:find ?n #_?x #_ (sum ?y) ?m :where]", [[1, 2]], ["?n", "?m"], [[1, 2]]],
    ["[:find ?a :keys x :where]", [{ x: 1 }], ["x"], [[1]]],
  ];
  for (const [query, result, columns, rows] of cases) {
    assert.deepEqual(tabulate(findShape(query), result), { columns, rows }, query);
  }
});

test("the plots follow the newest writer and the slowest peer", () => {
  const nodes = [
    { name: "deposed", role: "transactor", up: true, active: true, t: 90, unindexedFacts: 1 },
    { name: "writer", role: "transactor", up: true, active: true, t: 160, unindexedFacts: 7 },
    { name: "slow", role: "peer", up: true, t: 150 },
    { name: "dead", role: "peer", up: false },
  ];
  assert.deepEqual(sample(nodes, 3000, { ms: 1000, t: 100 }), {
    ms: 3000,
    t: 160,
    rate: 30,
    unindexed: 7,
    lag: 10,
  });
  const relay = { name: "relay", role: "relay", up: true, t: 158, peerLag: 40 };
  assert.equal(sample([...nodes, relay], 3000).lag, 42);
  assert.deepEqual(sample(nodes.slice(2), 3000), { ms: 3000 });
});

test("the cluster page sums the reads of peers that have not restarted", () => {
  /** @param {string} name @param {number[]} readsByWait */
  const peer = (name, ...readsByWait) => ({ name, role: "peer", up: true, readsByWait });
  const before = [peer("a", 10, 0, 0, 0), peer("b", 0, 5, 0, 0), peer("restarted", 9, 0, 0, 0)];
  const now = [
    peer("a", 160, 0, 3, 0),
    peer("b", 0, 51, 0, 1),
    peer("restarted", 0, 0, 0, 50),
    peer("new", 0, 0, 0, 50),
  ];
  assert.deepEqual(reading(now, before, 2000), { reads: 100, wait: 0.5 });
  assert.deepEqual(reading(now, now, 1000), { reads: 0, wait: undefined });
  assert.deepEqual(reading(now, [], 1000), {});
});

test("the cluster page names a zone that is down, and one that alone has data", () => {
  const nodes = ["a", "b", "c"].map((zone) => ({ name: zone, role: "storage", up: true, zone }));
  assert.deepEqual(zoneTroubles(nodes), []);
  const hurt = [
    { ...nodes[0], up: false },
    { ...nodes[1], segmentsInOneZone: 4 },
    { ...nodes[2], logInOneZone: true, zoneLossStopsWrites: true },
  ];
  assert.match(zoneTroubles(hurt).join(" "), /zone a is down.*Losing the zone b.*majority/);
  assert.match(zoneTroubles(hurt).join(" "), /could stop writes/);
});

test("a reply is given up for its silence, and not for its length", async (t) => {
  let chunks = 0;
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(AbortSignal, "timeout", (/** @type {number} */ ms) => {
    const limit = new AbortController();
    setTimeout(() => limit.abort(), ms);
    return limit.signal;
  });
  /** @param {number} gapMs */
  const download = (gapMs) => {
    t.mock.method(globalThis, "fetch", async (/** @type {Request} */ { signal }) => {
      /** @param {ReadableStreamDefaultController} out */
      async function pull(out) {
        await new Promise((resolve) => setImmediate(resolve));
        t.mock.timers.tick(gapMs);
        signal.throwIfAborted();
        return ++chunks % 6 === 0 ? out.close() : out.enqueue(new Uint8Array(1));
      }
      return new Response(new ReadableStream({ pull }));
    });
    return send("http://localhost/v1/query", undefined, { patienceMs: 1000 });
  };
  assert.equal((await download(600)).size, 5);
  await assert.rejects(download(1100), /does not answer/);
});

test("a value's holder is the one that has it, whoever else had it before it was unique", () => {
  const at = (/** @type {number} */ t) => ({ t, instant: "" });
  const all = [
    { e: 1, from: at(2), until: at(8) },
    { e: 2, from: at(4), until: at(6) },
    { e: 3, from: at(10) },
  ];
  const holders = (/** @type {number | undefined} */ shown) =>
    [1, 2, 4, 6, 8, 10].map((t) => tenureBy(all, t, shown)?.e);
  assert.deepEqual(holders(undefined), [undefined, 1, 1, 1, 1, 3]);
  assert.deepEqual(holders(2), [undefined, 1, 2, 1, 1, 3]);
});

test("only the patterns that bind a column say what it is", () => {
  for (const [where, kind] of [
    ["[?x :a/b]", "e a/b"],
    ["[$ ?c :a/b ?x]", "v a/b"],
    ['[[:a/key "k"] :a/b ?x]', "v a/b"],
    ["(not-join [?c] [?x :a/c ?c]) [?c :a/b ?x]", "v a/b"],
    ["(not [_ :a/c ?x]) [?c :a/b ?x]", "v a/b"],
    ["(or-join [?c] [?x :a/c ?c]) [?c :a/b ?x]", "v a/b"],
    ["; [?x :a/c]\n [?c :a/b ?x]", "v a/b"],
    ["[?c :a/d ?y;] [?x :a/c]\n] [?c :a/b ?x]", "v a/b"],
    ["#_[?x :a/c] [?c :a/b ?x]", "v a/b"],
    ['[?c :a/d "[?x :a/c ]"] [(re-find #"] [?x :a/c" ?y)] [?c :a/b ?x]', "v a/b"],
    ["[(ground [?x :a/c])] [$list :a/c ?x] (rule :a/c ?x)", undefined],
    ["(or [?c :a/b ?x] [?c :a/c ?x])", undefined],
    ["(or-join [[?x]] [?x :a/b 1] (and [?c :a/d] [?x :a/b ?c]))", "e a/b"],
  ]) {
    for (const query of [`[:find ?x :where ${where}]`, `{:find [?x] :where [${where}]}`]) {
      assert.equal(
        kindOf(query, "?x", (a, place) => `${place} ${a}`),
        kind,
        query,
      );
    }
  }
});
