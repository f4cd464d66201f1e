/** Draws and scans QR codes. */

import encodeQR from "qr";
import decodeQR from "qr/decode.js";

import { createButton, createFileButton, createGroup, createStyled } from "./ui.js";

const FRAME_INTERVAL_MS = 100;
/** A photo is scaled down to this many pixels on its longer side. */
const MAX_IMAGE_PIXELS = 1_600;

export function createQrCode(text: string, description: string): HTMLElement {
  const src = encodeQR(text, "data-url", { border: 4, scale: 12 });
  return Object.assign(createStyled("img", "qr"), { src, alt: `QR code: ${description}` });
}

function findQrText(source: CanvasImageSource, width: number, height: number, timeLimit: number) {
  const scale = Math.min(1, MAX_IMAGE_PIXELS / Math.max(width, height));
  const canvas = new OffscreenCanvas(Math.ceil(width * scale), Math.ceil(height * scale));
  const context = canvas.getContext("2d") as OffscreenCanvasRenderingContext2D;
  context.drawImage(source, 0, 0, canvas.width, canvas.height);
  try {
    const image = context.getImageData(0, 0, canvas.width, canvas.height);
    return decodeQR(image, { effort: Infinity, timeLimit });
  } catch {
    // The library throws if the image has no code.
    return undefined;
  }
}

async function scanPhoto(file: File): Promise<string> {
  const bitmap = await createImageBitmap(file).catch(() => undefined);
  const text = bitmap && findQrText(bitmap, bitmap.width, bitmap.height, 2_000);
  if (text === undefined) throw new RangeError("No QR code was found in this picture.");
  return text;
}

/** Shows the camera in `area` until it sees a code, the user stops it or the screen changes. */
async function scanCamera(area: HTMLElement): Promise<string | undefined> {
  const constraints = { video: { facingMode: "environment", width: { ideal: 1_280 } } };
  const stream = await navigator.mediaDevices.getUserMedia(constraints).catch(() => {
    throw new Error("The camera is not available. Allow it for this page, or paste the text.");
  });
  const properties = { srcObject: stream, muted: true, playsInline: true, autoplay: true };
  const video = Object.assign(document.createElement("video"), properties);
  const stopButton = createButton("Stop the camera", () => area.replaceChildren(), "link");
  area.replaceChildren(video, stopButton);
  area.scrollIntoView({ block: "nearest" });
  try {
    while (video.isConnected) {
      const { videoWidth, videoHeight } = video;
      const text = videoWidth > 0 && findQrText(video, videoWidth, videoHeight, FRAME_INTERVAL_MS);
      if (text) return text;
      await new Promise((resolve) => setTimeout(resolve, FRAME_INTERVAL_MS));
    }
    return undefined;
  } finally {
    for (const track of stream.getTracks()) track.stop();
    area.replaceChildren();
  }
}

/** Returns buttons that pass the text of a QR code to `handleText`. */
export function createScanner(handleText: (text: string) => unknown): HTMLElement {
  const area = createGroup();
  const scanCode = async () => {
    const text = await scanCamera(area);
    if (text !== undefined) await handleText(text);
  };
  const handlePhoto = async (file: File) => handleText(await scanPhoto(file));
  const buttons = createStyled(
    "div",
    "fields",
    createButton("Scan QR code", scanCode, "button secondary"),
    createFileButton("Use a picture", "image/*", handlePhoto),
  );
  return createGroup(buttons, area);
}
