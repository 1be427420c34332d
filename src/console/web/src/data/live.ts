import { useEffect, useRef, useState } from "preact/hooks";
import { Refusal } from "./api";

export interface Live<Data> {
  data?: Data;
  /** When `data` arrived, in milliseconds. */
  received?: number;
  error?: Error;
}

/**
 * Loads again `everyMs` after each answer, for as long as the view is shown. A failure keeps the last data. A new `key`
 * is another question, so it drops them.
 */
export function useLive<Data>(key: string, everyMs: number, load: () => Promise<Data>): Live<Data> {
  const [live, setLive] = useState<Live<Data> & { key: string }>({ key });
  const latestLoad = useRef(load);
  latestLoad.current = load;

  useEffect(() => {
    let shown = true;
    let timer: number | undefined;
    const refresh = async () => {
      const outcome = await latestLoad.current().then(
        (data) => ({ data, received: Date.now(), error: undefined }),
        (error: Error) => ({ error }),
      );
      if (!shown) return;
      setLive((before) => ({ ...(before.key === key ? before : { key }), ...outcome }));
      if (!(outcome.error instanceof Refusal)) timer = setTimeout(refresh, outcome.error ? 1000 : everyMs);
    };
    refresh();
    return () => {
      shown = false;
      clearTimeout(timer);
    };
  }, [key, everyMs]);

  return live.key === key ? live : {};
}
