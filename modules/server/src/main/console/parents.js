// Finds the records that a part belongs to.

/** @import { Basis } from "./api.js" */
/** @import { Names } from "./values.js" */
import { allPages } from "./api.js";
import { h } from "./dom.js";
import { batches, entityLink, names } from "./values.js";

/**
 * Lists, for each of some entities that is a part, the records above it, outermost first.
 * @param {number[]} entities @param {Basis} basis
 */
export async function ancestors(entities, basis) {
  /** @type {Map<number, number>} */
  const parentOf = new Map();
  for (let level = entities; level.length > 0; ) {
    const links = await parents(level, basis);
    for (const [part, parent] of links) {
      parentOf.set(part, parent);
    }
    level = links.map(([, parent]) => parent).filter((parent) => !parentOf.has(parent));
  }
  /** @param {number} e */
  function above(e) {
    // Parts can form a ring, which the set ends.
    const chain = new Set([e]);
    for (const part of chain) {
      chain.add(parentOf.get(part) ?? part);
    }
    return [...chain].slice(1).reverse();
  }
  return new Map(entities.filter((e) => parentOf.has(e)).map((e) => [e, above(e)]));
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
  const own = (await parents([e], basis)).map(([, parent]) => parent);
  const above = await ancestors(own, basis);
  const chains = own.map((parent) => [...(above.get(parent) ?? []), parent]);
  const known = await names(chains.flat(), basis);
  return chains.map((chain) =>
    h("p", { class: "parent" }, "Part of ", ancestry(chain, known, basis.t)),
  );
}
