// The whole view lives in the URL's fragment, so any screen can be pasted into a ticket.
import { useEffect, useState } from "preact/hooks";
import { type Network, type Parameters, type Status, queryOf } from "./api";
import type { Period } from "./period";

export type Settings = Partial<Record<string, string>>;

export interface Place {
  view: string;
  settings: Settings;
}

export interface ViewProps {
  place: Place;
  network: Network;
  status: Status;
  period: Period;
}

export const pick = (settings: Settings, names: string[]): Settings =>
  Object.fromEntries(names.map((name) => [name, settings[name]]));

export function linkTo(view: string, settings: Parameters = {}): string {
  return `#/${view}?${queryOf(settings)}`;
}

export function linkWith(place: Place, changes: Parameters): string {
  return linkTo(place.view, { ...place.settings, ...changes });
}

export function go(link: string): void {
  location.hash = link;
  // The browser's own event comes later: after the tap that left a filter's box has followed a link without it.
  dispatchEvent(new Event("hashchange"));
}

export function usePlace(): Place {
  const [hash, setHash] = useState(location.hash);
  useEffect(() => {
    const follow = () => setHash(location.hash);
    addEventListener("hashchange", follow);
    follow();
    return () => removeEventListener("hashchange", follow);
  }, []);
  const [path = "", ...query] = hash.split("?");
  const settings = Object.fromEntries(new URLSearchParams(query.join("?")));
  return { view: path.slice(2) || "overview", settings };
}
