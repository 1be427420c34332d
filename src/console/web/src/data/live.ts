import { useEffect, useRef, useState } from "preact/hooks";
import { Refusal, progressListeners } from "./api";

export interface Live<Data> {
  data?: Data;
  /** The answer to the question before, until this one's comes or fails. */
  earlier?: Data;
  /** When `data` arrived, in seconds by the collector's clock. */
  received?: number;
  error?: Error;
  /** The share of a long query that is done, while it goes on. */
  progress?: number;
}

let collectorAhead = 0;

/** The browser's clock may be wrong, and every other time on the screen is the collector's. */
export function noteCollectorTime(seconds: number): void {
  collectorAhead = seconds - Date.now() / 1000;
}

/**
 * Loads again `everyMs` after each answer, for as long as the view is shown. A failure keeps the last data, and so does
 * an answer that is over `lateMs` in coming. A new `key` is another question.
 */
export function useLive<Data>(
  key: string,
  everyMs: number,
  load: (cancel: AbortSignal) => Promise<Data>,
  lateMs?: number,
): Live<Data> {
  const [live, setLive] = useState<Live<Data> & { key: string }>({ key });
  const latest = useRef({ load, everyMs });
  latest.current = { load, everyMs };

  useEffect(() => {
    const leaving = new AbortController();
    let timer: number | undefined;
    const note = (news: Live<Data>) => setLive((before) => ({ ...(before.key === key ? before : { key }), ...news }));
    progressListeners.set(leaving.signal, (progress) => note({ progress }));
    const refresh = async () => {
      if (lateMs) timer = setTimeout(() => note({ error: new Error("the collector is not answering") }), lateMs);
      const outcome = await latest.current.load(leaving.signal).then(
        (data) => ({ data, received: Date.now() / 1000 + collectorAhead, error: undefined }),
        (error: Error) => ({ error }),
      );
      if (leaving.signal.aborted) return;
      clearTimeout(timer);
      note({ ...outcome, progress: undefined });
      if (outcome.error instanceof Refusal) return;
      timer = setTimeout(refresh, outcome.error ? 1000 : latest.current.everyMs);
    };
    refresh();
    return () => {
      leaving.abort();
      clearTimeout(timer);
    };
  }, [key, lateMs]);

  return live.key === key ? live : { earlier: live.data };
}
