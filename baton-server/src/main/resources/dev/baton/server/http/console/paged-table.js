import {
  createButton,
  createElement,
  createTable,
  createToolbar,
  formatCount,
  updateChildren,
} from "./dom.js";

const PREVIEW_ROWS_PER_PAGE = 5;

/** Lists, in a dialog, the `rows` that an action concerns. */
export function createPreviewTable(heading, rows, columns) {
  const table = new PagedTable({ columns, rowsPerPage: PREVIEW_ROWS_PER_PAGE });
  table.setRows(rows);
  const title = createElement("h3", {}, `${heading}: ${formatCount(rows.length)}`);
  return createElement("section", {}, title, table.element);
}

/** A table of which only one page is in the document, because laying out rows is slow. */
export class PagedTable {
  element = createElement("div");
  #columns;
  #rowsPerPage;
  #emptyText;
  #rows = [];
  #pageIndex = 0;

  /** `columns` maps each heading to a function of a row and its index among all rows. */
  constructor({ columns, rowsPerPage, emptyText }) {
    this.#columns = columns;
    this.#rowsPerPage = rowsPerPage;
    this.#emptyText = emptyText;
  }

  setRows(rows, pageIndex = this.#pageIndex) {
    const lastPageIndex = Math.ceil(rows.length / this.#rowsPerPage) - 1;
    this.#rows = rows;
    this.#pageIndex = Math.max(0, Math.min(pageIndex, lastPageIndex));
    const start = this.#pageIndex * this.#rowsPerPage;
    const end = Math.min(start + this.#rowsPerPage, rows.length);
    updateChildren(
      this.element,
      createTable(rows.slice(start, end), this.#columns, this.#emptyText, start),
      lastPageIndex > 0 &&
        createToolbar(
          this.#createPageButton("First", 0, start === 0),
          this.#createPageButton("Previous", this.#pageIndex - 1, start === 0),
          this.#createPageButton("Next", this.#pageIndex + 1, end === rows.length),
          this.#createPageButton("Last", lastPageIndex, end === rows.length),
          `${formatCount(start + 1)} to ${formatCount(end)} of ${formatCount(rows.length)}`,
        ),
    );
  }

  #createPageButton(label, pageIndex, disabled) {
    return createButton(label, () => this.setRows(this.#rows, pageIndex), { disabled });
  }
}
