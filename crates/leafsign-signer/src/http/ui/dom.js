// Creates elements and formats values. Every string becomes a text node, never markup.

/** Characters that are invisible, or that reorder the text around them. */
const INVISIBLE_CHARACTERS = /[\p{Cc}\p{Cf}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}\u2800]/gu;
const TIME_UNITS = [
  ["year", 365.25 * 86_400_000],
  ["month", 30.44 * 86_400_000],
  ["day", 86_400_000],
  ["hour", 3_600_000],
  ["minute", 60_000],
  ["second", 1000],
];

export function getElement(id) {
  return document.getElementById(id);
}

/** `selector` is a tag with optional classes, such as `p.muted`. A child that is null or false is left out. */
export function createElement(selector, ...children) {
  const [tag, ...classNames] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classNames);
  setChildren(element, ...children);
  return element;
}

export function setChildren(element, ...children) {
  const present = children.flat().filter((child) => child !== null && child !== false);
  element.replaceChildren(...present.map((child) => (child instanceof Node ? child : escapeInvisible(child))));
}

/** Shows `element` with `text`, or hides it if `text` is null. */
export function setNotice(element, text) {
  setChildren(element, text);
  element.hidden = text === null;
}

export function createButton(selector, label, handleClick) {
  const button = createElement(selector, label);
  button.type = "button";
  button.addEventListener("click", handleClick);
  return button;
}

/** Returns one element per name and value of `attributes`. */
export function createChips(attributes = {}) {
  const createChip = ([name, value]) =>
    createElement("span.chip", createElement("bdi.muted", name), " ", createElement("bdi", value));
  return Object.entries(attributes).map(createChip);
}

export function formatNumber(value) {
  return value.toLocaleString("en-US");
}

export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatTime(timeMs) {
  return new Date(timeMs).toISOString().slice(0, 19).replace("T", " ");
}

export function formatRelativeTime(timeMs) {
  const offsetMs = timeMs - Date.now();
  const [unit, unitMs] = TIME_UNITS.find(([, ms]) => Math.abs(offsetMs) >= 2 * ms) ?? TIME_UNITS.at(-1);
  return new Intl.RelativeTimeFormat("en").format(Math.round(offsetMs / unitMs), unit);
}

/** Keeps a name such as `boot<U+202E>nib.exe` from looking like another one. */
function escapeInvisible(value) {
  const formatCodePoint = (character) => character.codePointAt(0).toString(16).toUpperCase().padStart(4, "0");
  return String(value).replace(INVISIBLE_CHARACTERS, (character) => `<U+${formatCodePoint(character)}>`);
}
