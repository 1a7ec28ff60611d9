// The nodes, and plots of what they have reported since this page was opened.

import { call, Refusal } from "./api.js";
import { count, h, problem, table } from "./dom.js";
import { refresh } from "./place.js";
import { plot } from "./plot.js";

/**
 * @typedef {{name: string, role: string, up: boolean, failing?: true, problem?: string, t?: number,
 *   indexedT?: number, unindexedFacts?: number, active?: boolean, indexing?: boolean,
 *   peerLag?: number, member?: boolean, voting?: boolean, misplacedSegments?: number,
 *   zone?: string, segmentsInOneZone?: number, logInOneZone?: boolean,
 *   zoneLossStopsWrites?: boolean, readsByWait?: number[], uptimeMs?: number}} Node
 * @typedef {{ms: number, t?: number, rate?: number, unindexed?: number, lag?: number,
 *   reads?: number, wait?: number, waitIsOver?: true}} Sample
 */

const ONE_ZONE = "default";
const EVERY_MS = 1000;
// The peer waits 2 s for each of the other nodes.
const PATIENCE_MS = 4000;
const MINUTE_MS = 60_000;
const KEEP_MS = 10 * MINUTE_MS;
const FIRST_WAIT_MS = 0.125;
const PLOTS = /** @type {const} */ ([
  ["reads", "Read rate", "HTTP reads a second, on the listed peers"],
  ["wait", "Read wait", "ms or less, for 99 in 100 of those"],
  ["rate", "Commit rate", "transactions a second"],
  ["unindexed", "Unindexed facts", "on the writer"],
  ["lag", "Peer lag", "transactions, on the slowest peer"],
]);

/** @param {Record<string, string>} _ @param {AbortSignal} left */
export async function clusterPage(_, left) {
  /** @type {Sample[]} */
  let samples = [];
  /** @type {Node[]} */
  let before = [];
  const [summary, plots, nodeTable] = [h("div"), h("div", { class: "plots" }), h("div")];

  /** @param {Node[]} nodes @param {number} ms when they were asked */
  function record(nodes, ms) {
    const last = samples.at(-1);
    const next = {
      ...sample(nodes, ms, last, before),
      ...reading(nodes, before, ms - (last?.ms ?? 0)),
    };
    before = nodes;
    samples = [...samples.filter(({ ms }) => next.ms - ms < KEEP_MS), next];
    plots.replaceChildren(...PLOTS.map((kind) => figure(kind, samples)));
    nodeTable.replaceChildren(nodeRows(nodes, next.t));
  }

  async function poll() {
    const ms = performance.now();
    try {
      /** @type {{db: string, nodes: Node[]}} */
      const { db, nodes } = await call("v1/cluster", undefined, { patienceMs: PATIENCE_MS });
      record(nodes, ms);
      summary.replaceChildren(h("p", { class: "quiet" }, `Database ${db}`), verdict(nodes));
    } catch (error) {
      if (error instanceof Refusal && error.code === "unauthorized") {
        throw error;
      }
      record([], ms);
      summary.replaceChildren(problem(error));
    }
    setTimeout(() => left.aborted || poll().catch(refresh), EVERY_MS);
  }

  await poll();
  return [h("h1", {}, "Cluster"), summary, plots, nodeTable];
}

/** A transactor that has just been deposed may still say that it writes. @param {Node[]} nodes */
function writer(nodes) {
  return nodes
    .filter((node) => node.active)
    .sort((a, b) => (b.t ?? 0) - (a.t ?? 0))
    .at(0);
}

/**
 * Returns the time between two of a node's reports by its own clock, since a survey can be held up
 * before or after the node counts. Nodes of 0.7.0 tell no time, nor do two writers share a clock.
 * @param {Node} node @param {Node[]} before @param {number} surveysMs the time between the surveys
 */
function elapsedMs({ name, uptimeMs }, before, surveysMs) {
  const ms = Number(uptimeMs) - Number(before.find((node) => node.name === name)?.uptimeMs);
  return ms > 0 ? ms : surveysMs;
}

/** @param {Node[]} nodes @param {number} ms @param {Sample} [last] @param {Node[]} before @returns {Sample} */
export function sample(nodes, ms, last, before = []) {
  const writing = writer(nodes);
  const t = writing?.t;
  if (!writing || t === undefined) {
    return { ms };
  }
  // Peers inside applications are not listed, but whoever feeds them knows how far behind they are.
  const lags = nodes
    .filter((node) => node.t !== undefined && (node.role === "peer" || node.peerLag))
    .map((node) => Math.max(0, t - Number(node.t)) + (node.peerLag ?? 0));
  return {
    ms,
    t,
    rate:
      last?.t === undefined
        ? undefined
        : (Math.max(0, t - last.t) * 1000) / elapsedMs(writing, before, ms - last.ms),
    unindexed: writing.unindexedFacts,
    lag: Math.max(0, ...lags),
  };
}

/**
 * Sums the reads between two surveys, of the peers that answered both and did not restart.
 * @param {Node[]} nodes @param {Node[]} before @param {number} ms
 * @returns {Partial<Sample>}
 */
export function reading(nodes, before, ms) {
  const peers = nodes.flatMap((node) => {
    const then = before.find(({ name }) => name === node.name)?.readsByWait;
    const more = then && node.readsByWait?.map((count, i) => count - then[i]);
    return more?.every((count) => count >= 0) ? [{ more, ms: elapsedMs(node, before, ms) }] : [];
  });
  if (peers.length === 0) {
    return {};
  }
  const sum = (/** @type {number[]} */ numbers) => numbers.reduce((a, b) => a + b);
  /** @param {number} buckets */
  const within = (buckets) => sum(peers.flatMap(({ more }) => more.slice(0, buckets)));
  const total = within(Infinity);
  const slowest = peers[0].more.findIndex((_, i) => within(i + 1) >= 0.99 * total);
  const reads = sum(peers.map(({ more, ms }) => (sum(more) * 1000) / ms));
  // The last bucket has no upper bound.
  return slowest === peers[0].more.length - 1
    ? { reads, wait: FIRST_WAIT_MS * 2 ** (slowest - 1), waitIsOver: true }
    : { reads, wait: total === 0 ? undefined : FIRST_WAIT_MS * 2 ** slowest };
}

/** Names the zones that are down, and those whose loss could lose data. @param {Node[]} nodes */
export function zoneTroubles(nodes) {
  const zones = [...new Set(nodes.map((node) => node.zone))].filter((zone) => zone !== ONE_ZONE);
  const troubles = zones.flatMap((zone) => {
    const inside = nodes.filter((node) => node.zone === zone);
    return [
      inside.every((node) => !node.up && !node.failing) && `The zone ${zone} is down.`,
      inside.some((node) => node.segmentsInOneZone) &&
        `Losing the zone ${zone} could lose data: no other is known to have some of its segments.`,
    ];
  });
  return [
    ...troubles,
    nodes.some((node) => node.logInOneZone) &&
      "One zone holds a majority of the log group, so losing it could lose transactions.",
    nodes.some((node) => node.zoneLossStopsWrites) &&
      "Losing one zone could stop writes. Run varve verify to see why.",
  ].filter(Boolean);
}

/** @param {Node[]} nodes */
function verdict(nodes) {
  const down = nodes.filter((node) => !node.up).length;
  const troubles = [
    !writer(nodes) && "No transactor is writing.",
    !nodes.some((node) => node.indexing) && "No indexer is active.",
    nodes.some((node) => node.member && !node.voting) && "A member of the log group is not voting.",
    down > 0 && `Down or failing: ${down} of ${count(nodes.length, "node")}.`,
    ...zoneTroubles(nodes),
  ].filter(Boolean);
  return troubles.length > 0
    ? h("p", { class: "problem" }, troubles.join(" "))
    : h(
        "p",
        { class: "notice" },
        `All ${nodes.length} nodes answer, and ${writer(nodes)?.name} is writing.`,
      );
}

/** @param {(typeof PLOTS)[number]} kind @param {Sample[]} samples */
function figure([field, title, unit], samples) {
  const points = samples.map((sample) => ({ ms: sample.ms, value: sample[field] }));
  const last = points[points.length - 1];
  const minutes = Math.max(1, Math.ceil((last.ms - points[0].ms) / MINUTE_MS));
  const isOver = field === "wait" && samples.at(-1)?.waitIsOver;
  return h(
    "figure",
    {},
    h(
      "figcaption",
      {},
      h("h2", {}, title),
      h(
        "strong",
        {},
        isOver && "over ",
        (field === "wait" ? last.value?.toLocaleString("en") : number(last.value)) || "–",
      ),
      h("small", {}, isOver ? "ms, for more than 1 in 100 of those" : unit),
    ),
    plot(title, points, minutes * MINUTE_MS),
  );
}

/** @param {number | undefined} value */
function number(value) {
  return value === undefined ? "" : Math.round(value).toLocaleString("en");
}

/** @param {Node} node */
function state({ up, failing, role, active, indexing, member, voting }) {
  if (!up) {
    return failing ? "failing" : "down";
  }
  switch (role) {
    case "transactor":
      return active ? "writing" : "standby";
    case "indexer":
      return indexing ? "indexing" : "standby";
    case "storage":
      return member ? `${voting ? "" : "not "}voting` : "up";
    default:
      return "up";
  }
}

/** @param {Node[]} nodes @param {number | undefined} writerT */
function nodeRows(nodes, writerT) {
  const headings = ["Node", "State", "Transaction", "Behind", "Indexed to", "Unindexed facts", ""];
  return table(
    "list nodes",
    headings,
    nodes.toSorted((a, b) => +a.up - +b.up),
    (node) => {
      const behind =
        node.t === undefined || writerT === undefined ? undefined : Math.max(0, writerT - node.t);
      const { misplacedSegments: misplaced } = node;
      return h(
        "tr",
        {},
        h("td", {}, node.zone === ONE_ZONE ? node.name : `${node.name} in ${node.zone}`),
        h(
          "td",
          {},
          h(
            "span",
            { class: node.up && node.member === node.voting ? "state" : "state down" },
            state(node),
          ),
        ),
        [node.t, behind, node.indexedT, node.unindexedFacts].map((value) =>
          h("td", {}, number(value)),
        ),
        h(
          "td",
          { class: "quiet" },
          node.problem ?? (misplaced ? `${count(misplaced, "segment")} being copied` : ""),
        ),
      );
    },
  );
}
