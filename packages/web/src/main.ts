/** Selects the registry and starts the page. A key never comes from the URL or an operator. */

import { Client, type JsonInput, type Registry } from "vidalia-client";

import { getElement, readFile, setText, watchFileInput } from "./dom.js";
import { VerificationForm } from "./form.js";
import { startMonitor } from "./monitor.js";
import { getRegistryName } from "./registry-name.js";

/** Set by the build. With `null`, the user selects a registry file. */
declare const PINNED_REGISTRY: Registry | null;

declare const PINNED_NAME: string;

const STORAGE_KEY = "vidalia-registry-v1";

function startPage(registry: JsonInput, name: string): Client {
  const client = new Client(registry);
  getElement("setup").hidden = true;
  getElement("forget-registry").hidden = PINNED_REGISTRY !== null;
  document.querySelectorAll<HTMLElement>(".needs-registry").forEach((element) => {
    element.hidden = false;
  });
  setText("group-key", client.registry.group_public_key);
  const fingerprint = client.registry.group_public_key.slice(0, 32).replace(/.{4}\B/g, "$& ");
  setText("registry-name", name);
  document.title = `${name} · Vidalia`;
  setText("fingerprint", `Key ${fingerprint}…`);
  new VerificationForm(client).watchEvents();
  startMonitor(client);
  return client;
}

function reportSetupError(action: () => void): void {
  try {
    action();
  } catch (error) {
    const advice =
      "This is not a valid registry file. Select the registry.json of your consortium.";
    setText("setup-error", `${advice} (${(error as Error).message})`);
  }
}

function startSetup(): void {
  getElement("setup").hidden = false;
  getElement("forget-registry").addEventListener("click", () => {
    localStorage.removeItem(STORAGE_KEY);
    location.reload();
  });
  watchFileInput("registry-file", async (file) => {
    const content = await readFile(file);
    reportSetupError(() => {
      const name = getRegistryName(content);
      const { registry } = startPage(content, name);
      localStorage.setItem(STORAGE_KEY, JSON.stringify({ ...registry, name }));
    });
  });
  reportSetupError(() => {
    const stored = localStorage.getItem(STORAGE_KEY);
    if (stored !== null) startPage(stored, getRegistryName(stored));
  });
}

if (PINNED_REGISTRY === null) startSetup();
else startPage(PINNED_REGISTRY, PINNED_NAME);
