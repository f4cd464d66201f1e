/** Drives the page in a browser. */

import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";

import { type Browser, type Page, chromium, firefox } from "playwright-core";

export const PHONE = { viewport: { width: 375, height: 720 }, isMobile: true, hasTouch: true };

/** Starts Chromium, or the Firefox at the path `FIREFOX` if that variable is set. */
export function launchBrowser(chromiumOptions: string[] = []): Promise<Browser> {
  if (process.env.FIREFOX)
    return firefox.launch({ channel: "moz-firefox", executablePath: process.env.FIREFOX });
  const directories = (process.env.PATH ?? "").split(delimiter);
  const executablePath =
    process.env.CHROMIUM ??
    directories.map((directory) => join(directory, "chromium")).find(existsSync);
  if (executablePath === undefined)
    throw new Error("install chromium, or set CHROMIUM to its path");
  return chromium.launch({
    executablePath,
    args: ["--disable-gpu", "--disable-quic", ...chromiumOptions],
  });
}

/** Fills the form fields with the given ids. */
export async function fillForm(page: Page, fields: Record<string, string>): Promise<void> {
  await page.locator("#form details").evaluate((details) => details.setAttribute("open", ""));
  for (const [id, value] of Object.entries(fields)) {
    const field = page.locator(`#${id}`);
    await (id === "subject" ? field.selectOption(value) : field.fill(value));
  }
}

/** Waits for a verdict, and returns it with the visible facts by label. */
export async function readResult(page: Page): Promise<Record<string, string>> {
  const result = page.locator("#result:not([data-tone=pending])");
  await result.waitFor();
  // One evaluation reads everything, because the page may show a second view at any time.
  return result.evaluate((element: HTMLElement) => {
    const labels = [...element.querySelectorAll("#facts dt")].filter((label) =>
      label.checkVisibility(),
    );
    return {
      tone: element.dataset.tone ?? "",
      verdict: element.querySelector<HTMLElement>(".verdict")?.innerText ?? "",
      ...Object.fromEntries(
        labels.map((label) => [label.textContent, label.nextElementSibling?.textContent ?? ""]),
      ),
    };
  });
}
