/** The result card. */

import { MAX_CHECKPOINT_AGE_MS, formatJson, getAgeMs } from "vidalia-client";

import { type Row, type Verdict, formatAge, formatTime, getPeriodEnd } from "./descriptions.js";
import { createElement, getElement, getInput, setText } from "./dom.js";
import type { View } from "./views.js";

/** A longer table takes a phone many seconds to lay out. */
const MAX_TABLE_ROWS = 5_000;
const AGE_INTERVAL_MS = 500;
let ageTimer: number | undefined;

function createRows(rows: Row[]): HTMLElement[] {
  return rows.flatMap(([label, value]) => [createElement("dt", label), createElement("dd", value)]);
}

function renderVerdict({ tone, title, message, detail = "" }: Verdict): void {
  getElement("result").dataset.tone = tone;
  setText("result-title", title);
  setText("result-message", message);
  setText("result-detail", detail);
}

function revealResult(hasProof: boolean): void {
  getElement("result-content").hidden = !hasProof;
  getElement("result").hidden = false;
  getElement("result").scrollIntoView({ block: "nearest" });
}

export function hideResult(): void {
  clearInterval(ageTimer);
  getElement("result").hidden = true;
}

export function showVerdict(verdict: Verdict): void {
  clearInterval(ageTimer);
  renderVerdict(verdict);
  revealResult(false);
}

function renderTable([header = [], ...rows]: string[][]): void {
  const createRow = (tagName: string, cells: string[]) =>
    createElement("tr", ...cells.map((cell) => createElement(tagName, cell)));
  const shown = rows.slice(0, MAX_TABLE_ROWS);
  getElement("table").replaceChildren(
    createRow("th", header),
    ...shown.map((row) => createRow("td", row)),
  );
  getElement("table-area").hidden = rows.length === 0;
  setText(
    "table-note",
    shown.length < rows.length
      ? `The first ${shown.length} of ${rows.length} rows. The proof file has all of them.`
      : "",
  );
}

/** Shows a verified proof, and withdraws the verdict when the proof stops being current. */
export function showView(view: View, groupKey: string): void {
  const { period } = view;
  const age = createElement("dd");
  const updateAge = () => {
    const ageMs = period === undefined ? 0 : getAgeMs(period, Date.now());
    age.textContent = formatAge(ageMs);
    renderVerdict(view.describeVerdict(ageMs));
    getElement("check-now").hidden =
      period === undefined || (!getInput("period").value && ageMs <= MAX_CHECKPOINT_AGE_MS);
  };
  clearInterval(ageTimer);
  ageTimer = window.setInterval(updateAge, AGE_INTERVAL_MS);
  updateAge();
  const periodRows =
    period === undefined
      ? []
      : [
          ...createRows([
            ["As of", formatTime(getPeriodEnd(period))],
            ["Period", String(period)],
          ]),
          createElement("dt", "Age"),
          age,
        ];
  getElement("facts").replaceChildren(
    ...createRows(view.facts),
    ...periodRows,
    ...createRows([
      ["Verified at", formatTime(new Date())],
      ["Group key", groupKey],
    ]),
  );
  renderTable(view.table ?? []);
  getElement("terms-area").hidden = !view.terms;
  getElement("terms").replaceChildren(...createRows(view.terms ?? []));
  const link = getElement("download") as HTMLAnchorElement;
  URL.revokeObjectURL(link.href);
  link.href = URL.createObjectURL(new Blob([formatJson(view.proof)], { type: "application/json" }));
  link.download = `${view.fileName}.json`;
  revealResult(true);
}
