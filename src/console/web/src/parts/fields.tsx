// Boxes and lists that show one setting of the URL, and change it.
import { useEffect, useRef, useState } from "preact/hooks";
import { distinct } from "../data/figures";
import { type Place, go, linkWith } from "../data/place";

interface Props {
  place: Place;
  name: string;
  label: string;
}

export function TextField({ place, name, label, hint }: Props & { hint?: string }) {
  const box = useRef<HTMLInputElement>(null);
  // Only what is being typed may differ from the URL.
  const [draft, setDraft] = useState<string>();
  const commit = () => {
    if (draft !== undefined) go(linkWith(place, { [name]: draft.trim() }));
    setDraft(undefined);
  };
  useEffect(() => {
    // On a touch screen, tapping a link does not always take the focus from a box.
    const leave = ({ target }: Event) => target === box.current || box.current?.blur();
    addEventListener("pointerdown", leave);
    return () => removeEventListener("pointerdown", leave);
  }, []);
  return (
    <label class="field">
      <span class="quiet">{label}</span>
      <input
        id={name}
        ref={box}
        value={draft ?? place.settings[name] ?? ""}
        placeholder={hint}
        autocapitalize="off"
        autocomplete="off"
        spellcheck={false}
        onInput={({ currentTarget }) => setDraft(currentTarget.value)}
        onKeyDown={({ key }) => key === "Enter" && commit()}
        onBlur={commit}
      />
    </label>
  );
}

export function ListField({ place, name, label, options }: Props & { options: string[] }) {
  const given = place.settings[name] ?? "";
  return (
    <label class="field">
      <span class="quiet">{label}</span>
      <select
        id={name}
        value={given}
        onChange={({ currentTarget }) => go(linkWith(place, { [name]: currentTarget.value }))}
      >
        {/* A name that has left the network file still filters, so it must show. */}
        {distinct(["", ...options, given]).map((option) => (
          <option key={option} value={option}>
            {option || "any"}
          </option>
        ))}
      </select>
    </label>
  );
}

export const namesOf = (list: { name: string }[]): string[] => list.map(({ name }) => name);
