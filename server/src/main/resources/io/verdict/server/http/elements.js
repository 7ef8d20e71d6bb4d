// All text enters the document through text nodes. The content security policy enforces that.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export const createBadge = (style, text) => createElement("span", `badge ${style}`, text);
export const createTerm = (name, value) => [createElement("dt", "", name), createElement("dd", "", value)];

export function createRow(key, ...cells) {
  const row = createElement("tr", "", ...cells.map((cell) => createElement("td", "", cell)));
  row.dataset.key = key;
  return row;
}

/** Replacing an equal text node would drop the selection in it. */
export function updateText(id, text) {
  if (getElement(id).textContent !== text) {
    getElement(id).textContent = text;
  }
}

/** Replaces only the cells that differ, so that the others keep their clicks, focus and selection. */
export function updateRows(id, rows) {
  const parent = getElement(id);
  const currentRows = new Map([...parent.children].map((row) => [row.dataset.key, row]));
  const keys = new Set(rows.map((row) => row.dataset.key));
  currentRows.forEach((row, key) => keys.has(key) || row.remove());
  let previousRow = null;
  for (const row of rows) {
    const currentRow = currentRows.get(row.dataset.key);
    if (currentRow) {
      [...row.children].forEach((cell, index) => {
        if (!cell.isEqualNode(currentRow.children[index])) {
          currentRow.children[index].replaceWith(cell);
        }
      });
    } else {
      parent.insertBefore(row, previousRow ? previousRow.nextSibling : parent.firstChild);
    }
    previousRow = currentRow ?? row;
  }
}

export function formatDuration(millis) {
  const [value, unit] = millis < 1000 ? [millis, "ms"] : [millis / 1000, "s"];
  return `${Number(value.toPrecision(value < 10 ? 2 : 3))} ${unit}`;
}
