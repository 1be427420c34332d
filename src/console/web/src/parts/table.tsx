// A table that keeps still under the keyboard, and folds its rows on a phone.
import type { ComponentChildren } from "preact";
import { useRef, useState } from "preact/hooks";

/** By heading. A phone shows the first two side by side, and the others below them. */
export type Columns<Item> = Record<string, (item: Item) => ComponentChildren>;

interface Props<Item> {
  items: Item[];
  keyOf: (item: Item) => string;
  columns: Columns<Item>;
  /** The heading of the column that the items are in order of. */
  sortedBy?: string;
  empty: ComponentChildren;
}

export function Table<Item>(props: Props<Item>) {
  // A refresh may move or remove the row that has the focus.
  const [pausedAt, setPausedAt] = useState<string>();
  const shown = useRef(props);
  const paused = pausedAt === location.hash;
  if (!paused) shown.current = props;
  const { items, keyOf, sortedBy, empty } = shown.current;
  const columns = Object.entries(shown.current.columns);
  if (items.length === 0) return <p class="empty">{empty}</p>;
  return (
    <div
      class="scroll"
      onFocusIn={({ target }) => (target as Element).matches("a:focus-visible") && setPausedAt(location.hash)}
      onFocusOut={({ currentTarget, relatedTarget }) =>
        currentTarget.contains(relatedTarget as Node | null) || setPausedAt(undefined)
      }
    >
      <table>
        {paused && <caption>Not refreshed while the keyboard is in this list</caption>}
        <thead>
          <tr>
            {columns.map(([heading]) => (
              <th key={heading} scope="col" aria-sort={heading === sortedBy ? "descending" : undefined}>
                {heading}
              </th>
            ))}
          </tr>
        </thead>
        <tbody>
          {items.map((item) => (
            <tr key={keyOf(item)}>
              {columns.map(([heading, cell]) => (
                <td key={heading} data-heading={heading}>
                  {cell(item)}
                </td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
    </div>
  );
}
