// Finds the records that a part belongs to.

/** @import { Basis } from "./api.js" */
/** @import { Names } from "./values.js" */
import { allPages } from "./api.js";
import { h } from "./dom.js";
import { batches, entityLink, names } from "./values.js";

/**
 * Gives, for each of some entities that is a part, the chains of records above it, outermost first.
 * @param {number[]} entities @param {Basis} basis
 */
export async function ancestors(entities, basis) {
  /** @type {Map<number, number[]>} */
  const parentsOf = new Map();
  for (let level = entities; level.length > 0; ) {
    const links = await parents(level, basis);
    for (const [part, parent] of links) {
      parentsOf.set(part, [...(parentsOf.get(part) ?? []), parent]);
    }
    level = links.map(([, parent]) => parent).filter((parent) => !parentsOf.has(parent));
  }
  /** Gives one chain from each outermost record down to a part's parent. @param {number} e @param {number} parent */
  function chainsTo(e, parent) {
    const reached = new Map([[parent, [parent]]]);
    for (const [part, chain] of reached) {
      for (const next of parentsOf.get(part) ?? []) {
        if (next !== e && !reached.has(next)) {
          reached.set(next, [next, ...chain]);
        }
      }
    }
    const all = [...reached.values()];
    const whole = all.filter(([top]) => !parentsOf.has(top));
    // Parts can form a ring, which has no outermost record.
    return whole.length > 0 ? whole : all.slice(-1);
  }
  return new Map(
    entities.flatMap((e) => {
      const own = parentsOf.get(e);
      return own ? [[e, own.flatMap((parent) => chainsTo(e, parent))]] : [];
    }),
  );
}

/** Lists each part with its parent. @param {number[]} entities @param {Basis} basis */
async function parents(entities, { attributes, t, db }) {
  const components = [...attributes.values()].filter((a) => a.component).map(({ id }) => id);
  /** @type {[number, number][][]} */
  const links = [];
  for (const batch of batches(entities)) {
    links.push(
      await allPages("v1/query", {
        query: "[:find ?part ?parent :in $ [?part ...] [?a ...] :where [?parent ?a ?part]]",
        args: [batch, components],
        asOf: t,
        db,
      }),
    );
  }
  return links.flat();
}

/** @param {number[]} chain what {@link ancestors} gives for a part @param {Names} known @param {number} t */
export function ancestry(chain, known, t) {
  return chain.flatMap((e, i) => [i > 0 && " › ", entityLink(e, known, t)]);
}

/** Says what a record was a part of at a moment, if anything. @param {number} e @param {Basis} basis */
export async function parentNotice(e, basis) {
  const chains = (await ancestors([e], basis)).get(e) ?? [];
  const known = await names(chains.flat(), basis);
  return chains.map((chain) =>
    h("p", { class: "parent" }, "Part of ", ancestry(chain, known, basis.t)),
  );
}
