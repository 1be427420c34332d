// Rows as a spreadsheet's file, with a column for each field of the API's.
import { distinct } from "./figures";

function fieldsOf(value: unknown, name: string): [string, unknown][] {
  if (Array.isArray(value)) {
    return [[name, value.map((item) => (typeof item === "object" ? Object.values(item).join("@") : item)).join(" ")]];
  }
  if (value === null) return [];
  if (typeof value !== "object") return [[name, value]];
  return Object.entries(value).flatMap(([inner, item]) => fieldsOf(item, name ? `${name}.${inner}` : inner));
}

function cellOf(value: unknown): string {
  if (typeof value !== "string") return String(value ?? "");
  // A spreadsheet would run a name that starts like a formula.
  return `"${value.replace(/^'*[=+\-@]/, "'$&").replaceAll('"', '""')}"`;
}

export function saveCsv(name: string, rows: object[]): void {
  const records = rows.map((row) => new Map(fieldsOf(row, "")));
  const columns = distinct(records.flatMap((record) => [...record.keys()]));
  const lines = [columns, ...records.map((record) => columns.map((column) => cellOf(record.get(column))))];
  const href = URL.createObjectURL(
    new Blob(
      lines.map((cells) => `${cells.join(",")}\r\n`),
      { type: "text/csv" },
    ),
  );
  Object.assign(document.createElement("a"), { href, download: name }).click();
  URL.revokeObjectURL(href);
}
