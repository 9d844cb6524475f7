// Building the page. Strings become text nodes, so no name or message is ever read as markup.

import { REMEDIES } from "./words.js";

export const byId = (id) => document.getElementById(id);

export function el(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/** A list hears its buttons' clicks, and tells them apart by `value`. */
export const button = (value, ...children) => Object.assign(el("button", "", ...children), { value });

export const row = (tag, className, ...cells) => el("tr", className, ...cells.map((cell) => el(tag, "", cell)));

export const note = (text) => el("p", "quiet", text);

export const remedy = (cause) => REMEDIES[cause].replace(/`(.*?)`/g, "“$1”");

/** A note for each distinct cause of some wide margins. Narrow ones have the cause null. */
export const remedies = (...causes) =>
  [...new Set(causes.filter(Boolean))].map((cause, n) => el("p", "quiet", n ? "Also, " : "A range is a wide 95% margin: ", `${remedy(cause)}.`));

/** Sets an element's children, changing only what differs: focus, scrolling and clicks survive. */
export function patch(parent, ...children) {
  children.forEach((child, n) => {
    const [old, fresh] = [parent.childNodes[n], typeof child === "string" ? new Text(child) : child];
    if (!old) parent.append(fresh);
    else if (old.isEqualNode(fresh)) return;
    else if (!old.tagName || old.tagName !== fresh.tagName) old.replaceWith(fresh);
    else {
      for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
      for (const { name, value } of fresh.attributes) if (name !== "style") old.setAttribute(name, value);
      if (fresh.style.length) old.style.cssText = fresh.style.cssText;
      patch(old, ...fresh.childNodes);
    }
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

/** An arrowhead that points along a course, or a dot if that is null. */
export function arrow(colour, courseDeg) {
  const element = el("span", courseDeg === null ? "arrow dot" : "arrow");
  Object.assign(element.style, { color: colour, rotate: `${Math.round(courseDeg)}deg` });
  return element;
}

/** The current value of a palette entry, or of a colour that refers to some, for a canvas. */
export const paint = (colour) =>
  colour.replace(/(?:var\()?(--[a-z\d-]+)\)?/g, (_, name) => getComputedStyle(document.body).getPropertyValue(name));
