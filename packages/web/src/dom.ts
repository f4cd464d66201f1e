/** DOM access. Content enters the page only as text nodes, never as markup. */

import { MAX_DOCUMENT_BYTES } from "vidalia-client";

export function getElement(id: string): HTMLElement {
  const element = document.getElementById(id);
  if (element === null) throw new Error(`no element with id ${id}`);
  return element;
}

export function getInput(id: string): HTMLInputElement {
  return getElement(id) as HTMLInputElement;
}

export function setText(id: string, text: string): void {
  const element = getElement(id);
  // A screen reader announces each write to a live region, also one of the same text.
  if (element.textContent !== text) element.textContent = text;
}

export function createElement(tagName: string, ...children: (string | Node)[]): HTMLElement {
  const element = document.createElement(tagName);
  element.append(...children);
  return element;
}

/** Calls `handleFile` for each selection in the file input `id`, also of the same file again. */
export function watchFileInput(id: string, handleFile: (file: File) => Promise<void>): void {
  const input = getInput(id);
  input.addEventListener("change", () => {
    const file = input.files?.[0];
    if (file !== undefined) void handleFile(file).finally(() => (input.value = ""));
  });
}

/** Returns the text without a byte-order mark, or enough of it that a parser reports the excess. */
export function readFile(file: File, maxBytes = MAX_DOCUMENT_BYTES): Promise<string> {
  return file
    .slice(0, maxBytes + 4)
    .arrayBuffer()
    .then((bytes) => new TextDecoder().decode(bytes));
}

let downloadUrl = "";

/** Offers the JSON `text` as a download. */
export function saveFile(fileName: string, text: string): void {
  const link = document.createElement("a");
  URL.revokeObjectURL(downloadUrl);
  link.href = downloadUrl = URL.createObjectURL(new Blob([text], { type: "application/json" }));
  link.download = fileName;
  link.click();
}
