// Builds elements and formats numbers. Text from the cluster only ever becomes text nodes.

const svgTags = new Set(["svg", "g", "line", "circle", "rect", "path", "text", "title"]);

// h("td.warn", {title: "why"}, "text", child) returns an element; the attributes are optional.
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = svgTags.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  element.classList.add(...classes.filter(Boolean));
  if (children[0]?.constructor === Object) {
    for (const [name, value] of Object.entries(children.shift())) {
      if (name === "style") Object.assign(element.style, value);
      else element.setAttribute(name, value);
    }
  }
  element.append(...flatten(children));
  return element;
}

const flatten = children => children.flat(Infinity).filter(child => child !== false && child != null);

export const fill = (id, ...children) => document.getElementById(id).replaceChildren(...flatten(children));
export const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);
export const percent = share => `${Math.round(100 * share)}%`;
export const number = value => value.toFixed(value > 0.05 && value < 10 ? 1 : 0);
export const rate = mbps => mbps >= 1000 ? `${(mbps / 1000).toFixed(1)} Gbit/s` : `${number(mbps)} Mbit/s`;
export const duration = s => s < 0.1 ? `${number(1000 * s)} ms` : `${s.toFixed(2)} s`;
export const clock = time => new Date(time).toLocaleTimeString("en-GB");

// around places sites on an ellipse, and returns their positions by name.
export function around(sites, x, y, rx, ry) {
  return new Map(sites.map((site, i) => {
    const angle = Math.PI * (1 + 2 * i / sites.length);
    return [site.name, {x: x + rx * Math.cos(angle), y: y + ry * Math.sin(angle)}];
  }));
}

// beside returns the ends of a line from a to b, moved to its right so that both directions show.
export function beside(a, b, by) {
  const length = Math.hypot(b.x - a.x, b.y - a.y);
  const dx = by * (a.y - b.y) / length, dy = by * (b.x - a.x) / length;
  return {x1: a.x + dx, y1: a.y + dy, x2: b.x + dx, y2: b.y + dy};
}
