// The page of a query in either language. Its form outlasts a run, with whatever is typed meanwhile.

/**
 * @import { Child } from "./dom.js"
 * @typedef {object} Language
 * @property {string} page
 * @property {string} title
 * @property {string} label
 * @property {Node[]} controls
 * @property {() => Promise<{example: string, guide: Node[], run: () => Promise<Node>}>} prepare
 */
import { endReads, Refusal } from "./api.js";
import { form, h, labelled, problem } from "./dom.js";
import { here, submit } from "./place.js";
import { momentInput } from "./record.js";

export const SHOWN_ROWS = 5000;

/** The editor that is on screen, if one is. @type {WeakMap<Element, Editor>} */
const editors = new WeakMap();

/** @param {string} page @param {Record<string, unknown>} fields */
function statement(page, { q = "", args = "", at = "" }) {
  return JSON.stringify([page, q, args, at]);
}

class Editor {
  #answer = h("div", { class: "answer" });
  #guide = h("aside", { class: "attributes" });
  #outdated = h(
    "p",
    { class: "notice outdated", role: "status", hidden: true },
    "The result below is of an earlier statement. Press Run for this one.",
  );
  #page;
  #form;

  /** The statement as the form had it when it was last sent. */
  #sent;

  /** @param {Language} language @param {Record<string, string>} params @param {string} example */
  constructor({ page, title, label, controls }, params, example) {
    this.#page = page;
    this.#form = form(
      {
        class: "query",
        input: () => this.#compare(),
        keydown: (event) => {
          if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
            this.#form.requestSubmit();
          }
        },
      },
      (fields) => {
        this.#sent = this.asked = statement(page, fields);
        // A refusal stays, since it decides which database the statement goes to.
        this.#answer.querySelector("section")?.remove();
        this.#compare();
        submit(page, fields).catch((error) => this.show(problem(error)));
      },
      labelled(
        label,
        h("textarea", { id: "q", name: "q", rows: 7, spellcheck: "false" }, params.q ?? example),
      ),
      h(
        "div",
        { class: "controls" },
        controls,
        labelled("As of", momentInput("at", params.at)),
        h("button", { class: "primary", title: "Ctrl+Enter" }, "Run"),
      ),
    );
    this.#sent = this.#typed();
    /** The statement as the address has it. */
    this.asked = statement(page, params);
    const middle = h("div", {}, this.#form, this.#outdated, this.#answer);
    this.content = [h("h1", {}, title), h("div", { class: "beside" }, middle, this.#guide)];
    editors.set(this.#form, this);
  }

  #typed() {
    return statement(this.#page, Object.fromEntries(new FormData(this.#form)));
  }

  #compare() {
    this.#outdated.hidden = !this.#answer.querySelector("section") || this.#typed() === this.#sent;
  }

  /** @param {...Node} answer */
  show(...answer) {
    this.#answer.replaceChildren(...answer);
    const pinned = this.#answer.querySelector(".pin")?.getAttribute("href");
    if (pinned) {
      this.asked = statement(this.#page, here(pinned).params);
    }
    this.#compare();
  }

  /** The same guide stays as it is, with the parts that were opened. @param {Node[]} guide */
  offer(guide) {
    if (guide.map((part) => part.textContent).join("") !== this.#guide.textContent) {
      this.#guide.replaceChildren(...guide);
    }
  }
}

/**
 * @param {Language} language @param {Record<string, string>} params @param {AbortSignal} left
 * @param {(content: Child[]) => void} drawEarly
 */
export async function editorPage(language, params, left, drawEarly) {
  const onScreen = editors.get(document.querySelector("form.query") ?? document.body);
  let editor = onScreen?.asked === statement(language.page, params) ? onScreen : undefined;
  const cancel = h("button", { type: "button", id: "cancel", title: "Escape" }, "Cancel");
  const running = h("p", { class: "notice running", role: "status" }, "Running… ", cancel);
  left.addEventListener("abort", () => running.remove());
  /** @type {Promise<Node>} */
  const cancelled = new Promise((resolve) =>
    cancel.addEventListener("click", () => {
      endReads();
      resolve(h("p", { class: "notice", role: "status" }, "Cancelled."));
    }),
  );

  async function answer() {
    if (params.q) {
      editor?.show(running);
    }
    const { example, guide, run } = await language.prepare();
    editor ??= new Editor(language, params, example);
    editor.offer(guide);
    if (!params.q) {
      return h("div");
    }
    if (editor !== onScreen) {
      editor.show(running);
      drawEarly(editor.content);
    }
    return run();
  }

  const shown = await Promise.race([answer(), cancelled]).catch((error) => {
    if (error instanceof Refusal && error.code === "unauthorized") {
      throw error;
    }
    return problem(error);
  });
  editor ??= new Editor(language, params, "");
  editor.show(shown);
  return editor.content;
}
