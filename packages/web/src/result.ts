/** The result card. */

import { MAX_CHECKPOINT_AGE_MS, formatJson } from "vidalia-client";

import { type Row, type Verdict, formatAge, formatTime } from "./descriptions.js";
import { createElement, getElement, saveFile, setText } from "./dom.js";
import { getCurrentTimeMs } from "./time.js";
import type { Download, View } from "./views.js";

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

function renderTable([header = [], ...rows]: string[][], maxRowCount: number): void {
  const createCell = (tagName: string, text: string, index: number) => {
    const cell = createElement(tagName, text);
    // A narrow table lists the cells of each row under these labels.
    cell.dataset.label = header[index];
    cell.classList.toggle("id", /^\S{1,18}$/.test(text) && /\d/.test(text));
    return cell;
  };
  const createRow = (tagName: string, cells: string[]) =>
    createElement("tr", ...cells.map((text, index) => createCell(tagName, text, index)));
  const [shown, body] = [rows.slice(0, maxRowCount), createElement("tbody")];
  for (const row of shown) body.append(createRow("td", row));
  getElement("table").replaceChildren(createElement("thead", createRow("th", header)), body);
  getElement("table-area").hidden = rows.length === 0;
  setText(
    "table-note",
    shown.length < rows.length
      ? `The first ${shown.length} of ${rows.length} rows. A printout and the proof file have all of them.`
      : "",
  );
}

/** Shows `table`. While it is printed, it has all its rows and the terms are open. */
function showTable(table: string[][]): void {
  const terms = getElement("terms-area") as HTMLDetailsElement;
  renderTable(table, MAX_TABLE_ROWS);
  window.onbeforeprint = () => {
    terms.open = true;
    renderTable(table, Infinity);
  };
  window.onafterprint = () => renderTable(table, MAX_TABLE_ROWS);
}

function saveDownload({ proof, fileName, note }: Download): void {
  saveFile(`${fileName}.json`, formatJson(proof));
  setText("download-note", note ? `${fileName}.json ${note}` : "");
}

async function saveProof({ download, fetchDownload }: View): Promise<void> {
  saveDownload((await fetchDownload?.()) ?? download);
}

async function saveStanding({ fetchStanding }: View): Promise<void> {
  const download = await fetchStanding?.();
  if (download) saveDownload(download);
  else setText("download-note", "No operator has proved the standing. Try again.");
}

/** Shows a verified proof, and withdraws the verdict when the proof stops being current. */
export function showView(view: View, groupKey: string): void {
  const { time, row, getAgeMs, isPast } = view.proofTime ?? {};
  const age = createElement("dd");
  const updateAge = () => {
    const ageMs = getAgeMs?.() ?? 0;
    age.textContent = formatAge(ageMs);
    renderVerdict(view.describeVerdict(ageMs));
    getElement("check-now").hidden = !isPast && ageMs <= MAX_CHECKPOINT_AGE_MS;
  };
  clearInterval(ageTimer);
  ageTimer = window.setInterval(updateAge, AGE_INTERVAL_MS);
  updateAge();
  // The age of a live block proof does not rest on the device's clock.
  const nowMs = time && getAgeMs ? time.getTime() + getAgeMs() : getCurrentTimeMs();
  getElement("facts").replaceChildren(
    ...createRows(view.facts),
    ...createRows(time && row ? [["As of", formatTime(time)], row] : []),
    ...(getAgeMs ? [createElement("dt", "Age"), age] : []),
    ...createRows([
      ["Verified at", formatTime(new Date(nowMs))],
      ["Group key", groupKey],
    ]),
  );
  showTable(view.table ?? []);
  getElement("terms-area").hidden = !view.terms;
  getElement("terms").replaceChildren(...createRows(view.terms ?? []));
  setText("download-note", "");
  getElement("download").onclick = () => void saveProof(view);
  getElement("download-standing").hidden = !view.fetchStanding;
  getElement("download-standing").onclick = () => void saveStanding(view);
  revealResult(true);
}
