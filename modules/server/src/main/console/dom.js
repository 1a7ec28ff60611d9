// Builds elements. A string always becomes a text node, so stored text can never be markup.

/**
 * @typedef {Node | string | number | false | null | undefined} Child
 * @typedef {Record<string, string | number | boolean | undefined | ((event: any) => void)>} Props
 * @typedef {(known: number, found: number, differs: boolean) => void} Recount
 */

/**
 * @template {Element} E
 * @param {E} element
 * @param {Props} props a function listens for the event of that name
 * @param {(Child | Child[])[]} children
 */
function fill(element, props, children) {
  for (const [name, value] of Object.entries(props)) {
    if (typeof value === "function") {
      element.addEventListener(name, value);
    } else if (value !== undefined && value !== false) {
      element.setAttribute(name, String(value));
    }
  }
  for (const child of children.flat()) {
    if (child !== false && child !== null && child !== undefined) {
      element.append(typeof child === "number" ? String(child) : child);
    }
  }
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} K
 * @param {K} tag
 * @param {Props} props
 * @param {...(Child | Child[])} children
 */
export function h(tag, props = {}, ...children) {
  return fill(document.createElement(tag), props, children);
}

/** @param {string} tag @param {Props} props @param {...(Child | Child[])} children */
export function svg(tag, props, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), props, children);
}

/**
 * @param {Props} props
 * @param {(fields: Record<string, string>) => void} submit
 * @param {...(Child | Child[])} children
 */
export function form(props, submit, ...children) {
  // A browser would offer what was typed to the next person.
  const element = h("form", { autocomplete: "off", ...props }, ...children);
  element.addEventListener("submit", (event) => {
    event.preventDefault();
    const fields = [...new FormData(element)].map(([name, value]) => [name, String(value)]);
    submit(Object.fromEntries(fields));
  });
  return element;
}

/** @param {string} name @param {...Child} children */
export function labelled(name, ...children) {
  return h("label", {}, h("span", {}, name), ...children);
}

/** @param {unknown} error */
export function problem(error) {
  return h(
    "p",
    { class: "problem", role: "alert", "data-code": Object(error).code },
    error instanceof Error ? error.message : `${error}`,
  );
}

/** @param {number} number @param {string} noun */
export function count(number, noun) {
  return `${number.toLocaleString("en")} ${noun}${number === 1 ? "" : "s"}`;
}

const STEP_ROWS = 500;

/**
 * A table that draws a long list a part at a time, and says how much is left.
 * @template T
 * @param {string} kind
 * @param {(Child | Child[])[]} headings
 * @param {T[]} items
 * @param {(item: T) => Node} row
 * @param {(item: T) => boolean} marked the first such item is drawn at once, however far down
 */
export function table(kind, headings, items, row, marked = () => false) {
  const body = h("tbody");
  const more = h("button", { type: "button", class: "more", click: grow });
  function grow() {
    body.append(...items.slice(body.rows.length, body.rows.length + STEP_ROWS).map(row));
    more.textContent = `Show more (${count(items.length - body.rows.length, "row")} left)`;
    more.hidden = body.rows.length === items.length;
  }
  const first = items.findIndex(marked);
  do {
    grow();
  } while (body.rows.length <= first);
  body.rows[first]?.classList.add("marked");
  const head = h(
    "tr",
    {},
    headings.map((heading) => h("th", { scope: "col" }, heading)),
  );
  return h(
    "div",
    { class: "sheet" },
    h("table", { class: kind }, h("thead", {}, head), body),
    more,
  );
}

/**
 * Tells whether a file's rows are other than a page's, in whatever order.
 * @param {unknown[]} shown @param {unknown[]} found
 * @param {boolean} whole whether the page has all rows
 * @param {(key: string, value: unknown) => unknown} [replacer]
 */
export function differs(shown, found, whole, replacer) {
  const missing = new Map();
  for (const key of shown.map((row) => JSON.stringify(row, replacer))) {
    missing.set(key, (missing.get(key) ?? 0) + 1);
  }
  for (let i = 0; i < found.length && missing.size > 0; i++) {
    const key = JSON.stringify(found[i], replacer);
    if (missing.get(key) > 1) {
      missing.set(key, missing.get(key) - 1);
    } else {
      missing.delete(key);
    }
  }
  return missing.size > 0 || (whole && found.length > shown.length);
}

/**
 * A button that saves a file, or says why it could not. The file is read under the newest rights,
 * which may not be the page's. So its reader tells `recount` how many rows the page knew of, how
 * many it found, and whether they differ.
 * @param {string} label
 * @param {string} fileName
 * @param {(recount: Recount, tell: (note: string) => void) => Promise<Blob>} content
 */
export function saveButton(label, fileName, content) {
  const button = h("button", { type: "button", click: save }, label);
  const holder = h("span", { class: "save" }, button);
  /** @type {Recount} */
  function recount(known, found, other) {
    const cause = "You may no longer see";
    if (found === 0 && known > 0) {
      throw new Error(`${cause} what this page shows, so no file was saved.`);
    }
    if (found < known) {
      holder.append(problem(`${cause} all that this page shows, so the file has less.`));
    } else if (other) {
      holder.append(
        problem(
          "The file differs from this page. It was read just now, and your rights or the time may have changed the answer.",
        ),
      );
    }
  }
  const tell = (/** @type {string} */ note) => holder.append(h("p", { class: "notice" }, note));
  async function save() {
    button.disabled = true;
    holder.replaceChildren(button);
    try {
      const href = URL.createObjectURL(await content(recount, tell));
      h("a", { href, download: fileName.replace(/[^\p{L}\p{N}._-]+/gu, "_") }).click();
      setTimeout(() => URL.revokeObjectURL(href), 60_000);
    } catch (error) {
      holder.append(problem(error));
    } finally {
      button.disabled = false;
    }
  }
  return holder;
}
