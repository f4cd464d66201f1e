/** The result card. */

import {
  MAX_CHECKPOINT_AGE_MS,
  type ReceiptProof,
  type SiteProof,
  formatJson,
  getAgeMs,
} from "vidalia-client";

import {
  type Row,
  type Verdict,
  formatAge,
  formatTime,
  listFacts,
  listTerms,
} from "./descriptions.js";
import { createElement, getElement, setText } from "./dom.js";
import { type Question, describeProof } from "./verdict.js";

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

/** Shows a verified proof, and withdraws the verdict when the proof stops being current. */
export function showProof(
  proof: ReceiptProof,
  site: SiteProof | undefined,
  question: Question,
): void {
  const age = createElement("dd");
  const updateAge = () => {
    const ageMs = getAgeMs(proof.checkpoint.period, Date.now());
    age.textContent = formatAge(ageMs);
    renderVerdict(describeProof(proof, site, question, ageMs));
    getElement("check-now").hidden = !question.isPast && ageMs <= MAX_CHECKPOINT_AGE_MS;
  };
  clearInterval(ageTimer);
  ageTimer = window.setInterval(updateAge, AGE_INTERVAL_MS);
  updateAge();
  getElement("facts").replaceChildren(
    ...createRows([...listFacts(proof, site), ["Verified at", formatTime(new Date())]]),
    createElement("dt", "Age"),
    age,
  );
  getElement("terms").replaceChildren(...createRows(listTerms(proof.terms)));
  Object.assign(getElement("download"), {
    href: `data:application/json,${encodeURIComponent(formatJson(proof))}`,
    download: `receipt-${proof.receipt.id}-period-${proof.checkpoint.period}.json`,
  });
  revealResult(true);
}
