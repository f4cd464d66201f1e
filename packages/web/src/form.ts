/** The form: it verifies a selected proof file, or else fetches a proof. */

import {
  type Client,
  type Expectation,
  type ReceiptProof,
  type SiteProof,
  VerifyError,
  parseAccountId,
} from "vidalia-client";

import { describeFailure } from "./descriptions.js";
import { getElement, getInput, readFile, setText, watchFileInput } from "./dom.js";
import { hideResult, showProof, showVerdict } from "./result.js";
import type { Question } from "./verdict.js";

/** Longest wait for the name of a warehouse, so that a file can be verified offline. */
const SITE_TIMEOUT_MS = 3_000;

function parseInteger(text: string): bigint {
  if (!/^(\d{1,19}|\d{1,3}(,\d{3}){1,5})$/.test(text))
    throw new RangeError("expected a whole number");
  return BigInt(text.replaceAll(",", ""));
}

function parseRegistryId(text: string): bigint {
  if (/^0.|[^\d,]/.test(text)) {
    throw new RangeError(
      "this looks like the warehouse’s receipt number, which has its own field; a registry id has only digits, without leading zeros, and the holder can tell you it",
    );
  }
  return parseInteger(text);
}

function readField<T>(id: string, parseText: (text: string) => T): T | undefined {
  const text = getInput(id).value.trim();
  try {
    return text === "" ? undefined : parseText(text);
  } catch (cause) {
    throw new Error(`Correct “${text}”: ${(cause as Error).message}.`, { cause });
  }
}

function readForm(): { expectation: Expectation; question: Question } {
  const receipt = readField("receipt", parseRegistryId);
  // The id never comes from the file, which could be the valid proof of another receipt.
  if (receipt === undefined)
    throw new Error("Enter the registry id of the receipt that you expect.");
  const holder = readField("holder", parseAccountId);
  const period = readField("period", parseInteger);
  return {
    expectation: { receipt, period, ...(holder !== undefined && { holder }) },
    question: {
      account: readField("pledgee", parseAccountId),
      receiptNumber: readField("receipt-number", String),
      hasHolder: holder !== undefined,
      isPast: period !== undefined,
    },
  };
}

function watchDrops(handleFile: (file: File) => Promise<void>): void {
  const setDragging = (isDragging: boolean) =>
    document.body.classList.toggle("dragging", isDragging);
  document.addEventListener("dragover", (event) => {
    event.preventDefault();
    setDragging(true);
  });
  document.addEventListener("dragleave", () => setDragging(false));
  document.addEventListener("drop", (event) => {
    setDragging(false);
    const file = event.dataTransfer?.files[0];
    if (file === undefined) return;
    event.preventDefault();
    void handleFile(file);
  });
}

export class VerificationForm {
  #fileContent: Uint8Array | undefined;
  /** Changes with each input, so that a late answer is not shown beside other inputs. */
  #revision = 0;

  constructor(readonly client: Client) {}

  watchEvents(): void {
    const handleFile = async (file: File) => {
      this.#setFile(file.name, await readFile(file));
      await this.#verifyReceipt();
    };
    const accountKey = `vidalia-account-${this.client.registry.group_public_key}`;
    const account = getInput("pledgee");
    try {
      account.value = localStorage.getItem(accountKey) ?? "";
      account.addEventListener("input", () => localStorage.setItem(accountKey, account.value));
    } catch {
      // The browser blocks storage, so the account is not remembered.
    }
    getElement("check-now").addEventListener("click", () => {
      getInput("period").value = "";
      this.#setFile("", undefined);
      void this.#verifyReceipt();
    });
    watchFileInput("proof-file", handleFile);
    watchDrops(handleFile);
    getElement("remove-file").addEventListener("click", () => this.#setFile("", undefined));
    getElement("form").addEventListener("input", () => this.#discardResult());
    getElement("form").addEventListener("submit", (event) => {
      event.preventDefault();
      void this.#verifyReceipt();
    });
  }

  #discardResult(): number {
    hideResult();
    return ++this.#revision;
  }

  #setFile(name: string, content: Uint8Array | undefined): void {
    this.#discardResult();
    this.#fileContent = content;
    setText("file-name", content ? name : "Or drop or select a proof file");
    setText("verify", content ? "Verify the file" : "Fetch and verify");
    getElement("remove-file").hidden = !content;
  }

  /** Accepts an old proof too, whose verdict names its time. */
  #verifyFile(content: Uint8Array, expectation: Expectation): ReceiptProof {
    // Decoding drops a byte-order mark.
    const text = new TextDecoder().decode(content);
    try {
      return this.client.verifier.verifyReceiptProof(text, expectation);
    } catch (error) {
      if (!(error instanceof VerifyError && error.code === "stale_checkpoint")) throw error;
      const { checkpoint } = JSON.parse(text) as { checkpoint: { period: number } };
      return this.client.verifier.verifyReceiptProof(text, {
        ...expectation,
        period: checkpoint.period,
      });
    }
  }

  #tryFetchSite({ receipt, checkpoint }: ReceiptProof): Promise<SiteProof | undefined> {
    return Promise.race([
      this.client
        .fetchSiteProof(receipt.site, { minPeriod: checkpoint.period })
        .catch(() => undefined),
      new Promise<undefined>((resolve) => setTimeout(resolve, SITE_TIMEOUT_MS)),
    ]);
  }

  async #verifyReceipt(): Promise<void> {
    const revision = this.#discardResult();
    let expectation, question;
    try {
      ({ expectation, question } = readForm());
    } catch (error) {
      showVerdict({ tone: "warning", title: "Check the form", message: (error as Error).message });
      return;
    }
    showVerdict({
      tone: "pending",
      title: "Verifying…",
      message: "Waiting for the next checkpoint.",
    });
    try {
      const proof = this.#fileContent
        ? this.#verifyFile(this.#fileContent, expectation)
        : await this.client.fetchProof(expectation);
      const site = await this.#tryFetchSite(proof);
      if (revision === this.#revision) showProof(proof, site, question);
    } catch (error) {
      if (revision === this.#revision) showVerdict(describeFailure(error));
    }
  }
}
