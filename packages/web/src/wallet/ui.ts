/** The parts of a screen. Content enters the page only as text nodes, never as markup. */

import { RefusedError, UnavailableError } from "vidalia-client";

import type { Row, Verdict } from "../descriptions.js";
import { createElement, getElement } from "../dom.js";
import { PendingRequestError } from "./store.js";

/** The second tap of a double tap must not confirm the screen that the first one opened. */
const CONFIRMATION_DELAY_MS = 700;

export type Content = Node | string | false | null | undefined;

/** Keeps each account number in `text` on one line. */
function splitAtAccounts(text: string): (Node | string)[] {
  const wrapAccount = (name: string) =>
    Object.assign(createElement("span", name), { className: "account" });
  return text
    .split(/(ACC-\d{1,10}-\d\d)/)
    .map((part, index) => (index % 2 ? wrapAccount(part) : part));
}

export function createStyled(tagName: string, className: string, ...content: Content[]) {
  const children = content.flatMap((item) =>
    typeof item === "string" ? splitAtAccounts(item) : item || [],
  );
  return Object.assign(createElement(tagName, ...children), { className });
}

export const createCard = (...content: Content[]) => createStyled("section", "", ...content);
export const createGroup = (...content: Content[]) => createStyled("div", "stack", ...content);
export const createText = (...content: Content[]) => createStyled("p", "", ...content);
export const createNote = (...content: Content[]) => createStyled("p", "note", ...content);
export const createHeading = (text: string) => createStyled("h2", "", text);
export const createStrong = (text: string) => createStyled("strong", "", text);

export function createLink(route: string, className: string, ...content: Content[]): HTMLElement {
  return Object.assign(createStyled("a", className, ...content), { href: `#${route}` });
}

export function createFacts(rows: readonly (Row | false | undefined)[]): HTMLElement {
  const createPair = ([label, value]: Row) => [
    createElement("dt", label),
    createStyled("dd", "", value),
  ];
  return createElement("dl", ...rows.flatMap((row) => (row ? createPair(row) : [])));
}

export function createDetails(summary: string, ...content: Content[]): HTMLElement {
  return createElement("details", createElement("summary", summary), createGroup(...content));
}

export function createBanner(tone: Verdict["tone"], title: string, ...content: Content[]) {
  const banner = createStyled("div", "verdict", createHeading(title), createText(...content));
  banner.dataset.tone = tone;
  banner.role = tone === "invalid" ? "alert" : "status";
  return banner;
}

export function createErrorBanner(error: unknown): HTMLElement {
  if (error instanceof PendingRequestError) {
    const link = createLink(`request/${error.entry.sequence}`, "link", "Check that request");
    return createBanner("warning", "Not sent", error.message, link);
  }
  if (error instanceof UnavailableError) {
    const advice = "No operator gave a valid answer in time. Check your connection and try again.";
    return createBanner("warning", "The registry does not answer", advice);
  }
  if (error instanceof RefusedError)
    return createBanner("warning", "The operators cannot answer this now", error.message);
  const title = error instanceof RangeError ? "Check your entry" : "This did not work";
  return createBanner("invalid", title, error instanceof Error ? error.message : String(error));
}

/** Replaces the screen. A late answer for the old one changes only detached elements. */
export function showScreen(title: string, backRoute: string | undefined, ...content: Content[]) {
  const heading = Object.assign(createStyled("h1", "", title), { tabIndex: -1 });
  const back = backRoute !== undefined && createLink(backRoute, "link back", "‹ Back");
  const screen = createGroup(back, heading, ...content);
  getElement("screen").replaceChildren(screen);
  heading.focus({ preventScroll: true });
  scrollTo(0, 0);
  return screen;
}

/** Returns the shown screen. It is detached once the user has left it. */
export function getScreen(): Element {
  return getElement("screen").firstElementChild as Element;
}

/** Shows a late result above every screen, until the user dismisses it. */
export function showNotice(...content: Content[]): void {
  const notice: HTMLElement = createCard(
    ...content,
    createButton("Dismiss", () => notice.remove(), "link"),
  );
  getElement("notices").append(notice);
}

/** Shows the screen of `route`, also if that is the current one. */
export function openRoute(route: string): void {
  if (location.hash.slice(1) === route) dispatchEvent(new Event("hashchange"));
  else location.hash = route;
}

/** Returns an area that shows `waitText`, and then the result of `load` or a way to repeat it. */
export function createLoader(waitText: string, load: () => Promise<Content[]>): HTMLElement {
  const area = createGroup();
  const runLoad = async () => {
    area.replaceChildren(createBanner("pending", waitText));
    const content = await load().catch((error: unknown) => [
      createErrorBanner(error),
      createButton("Try again", runLoad, "button secondary"),
    ]);
    area.replaceChildren(...createGroup(...content).childNodes);
  };
  void runLoad();
  return area;
}

/** Returns a function that runs `action` unless it is running, and shows its error in `area`. */
function guardAction(button: HTMLButtonElement, area: HTMLElement, action: () => unknown) {
  return async () => {
    if (button.disabled) return;
    [button.disabled, button.ariaBusy] = [true, "true"];
    area.replaceChildren();
    try {
      await action();
    } catch (error) {
      area.replaceChildren(createErrorBanner(error));
      area.scrollIntoView({ block: "nearest" });
    } finally {
      [button.disabled, button.ariaBusy] = [false, null];
    }
  };
}

export function createButton(label: string, action: () => unknown, className = "button") {
  const [button, area] = [
    createStyled("button", className, label) as HTMLButtonElement,
    createGroup(),
  ];
  const runAction = guardAction(button, area, action);
  button.type = "button";
  button.addEventListener("click", () => void runAction());
  return createGroup(button, area);
}

/** Like `createButton`, for a signature. */
export function createConfirmation(label: string, action: () => unknown, className = "button") {
  const group = createButton(label, action, className);
  const button = group.firstChild as HTMLButtonElement;
  button.disabled = true;
  setTimeout(() => (button.disabled = false), CONFIRMATION_DELAY_MS);
  return group;
}

export function createForm(label: string, action: () => unknown, ...fields: Content[]) {
  const [button, area] = [
    createStyled("button", "button", label) as HTMLButtonElement,
    createGroup(),
  ];
  const form = createStyled("form", "", ...fields, button, area) as HTMLFormElement;
  const runAction = guardAction(button, area, action);
  form.noValidate = true;
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    void runAction();
  });
  return form;
}

export function createInput(properties: Partial<HTMLInputElement> = {}): HTMLInputElement {
  const defaults = { autocomplete: "off", spellcheck: false };
  return Object.assign(document.createElement("input"), defaults, properties);
}

export function createSelect(options: readonly (readonly [value: string, label: string])[]) {
  const select = document.createElement("select");
  select.append(...options.map(([value, label]) => new Option(label, value)));
  return select;
}

export function createField(label: string, control: HTMLElement): HTMLElement {
  control.ariaLabel = label;
  return createElement("label", label, control);
}

/** Returns a button that selects a file, and shows the error of `handleFile` below it. */
export function createFileButton(
  label: string,
  accept: string,
  handleFile: (file: File) => unknown,
) {
  const input = createInput({ type: "file", accept, hidden: true });
  const selectFile = () =>
    new Promise<File | undefined>((resolve) => {
      input.onchange = input.oncancel = () => resolve(input.files?.[0]);
      input.value = "";
      input.click();
    }).then((file) => file && handleFile(file));
  return createGroup(createButton(label, selectFile, "button secondary"), input);
}

/** Shows `text` for the user to pass on. */
export function createCopyField(label: string, text: string): HTMLElement {
  const note = Object.assign(createNote(), { role: "status" });
  const copyText = async () => {
    await navigator.clipboard.writeText(text);
    note.textContent = "Copied.";
  };
  const field = createField(label, createInput({ value: text, readOnly: true }));
  return createGroup(field, createButton("Copy", copyText, "button secondary"), note);
}

/** Covers the current screen, whose form keeps its values if the user returns to it. */
export function showOverlay(title: string, returnLabel: string, ...content: Content[]): void {
  const previous = [...getElement("screen").children];
  const cancelReview = () => {
    // This button is one of the busy ones.
    if (document.querySelectorAll("[aria-busy]").length > 1)
      throw new Error("You have already confirmed. Wait for the outcome.");
    getElement("screen").replaceChildren(...previous);
  };
  showScreen(
    title,
    undefined,
    ...content,
    createButton(returnLabel, cancelReview, "button secondary"),
  );
}

export function showReview(title: string, ...content: Content[]): void {
  showOverlay(title, "Cancel", ...content);
}
