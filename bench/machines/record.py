#!/usr/bin/env python3
"""Reads every collector throughout a run, and writes down what each one said. history.py judges the record.

A reader keeps to its collector whatever happens, so that a frozen or cut-off one is still asked.
"""

import argparse
import gc
import hashlib
import http.client
import json
import multiprocessing
import random
import ssl
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from pathlib import Path
from typing import Any
from urllib.parse import urlencode, urlsplit

Json = dict[str, Any]
Job = Callable[["Reader", str], None]

TIMEOUT_S = 8
LIVE_WINDOW_S = 6
DEGRADED_ABOVE_US = 200
MINUTE_S = 60
EVERY_SITE = "all sites"
COUNTS = ("sent", "delivered", "lost", "unknown", "duplicates", "repeats", "reordered")  # 0.6.0 lacks the last two.


def defects_of(row: Json) -> list[str]:
    """The rules that one row can break by itself."""
    delay = row["delay_us"]
    final = row["state"] == "final"
    broken = {
        "counts_do_not_add_up": row["sent"] != row["delivered"] + row["lost"] + row["unknown"] + row["pending"],
        "final_but_pending": final and (row["pending"] or row["waiting_for"]),
        "unknown_without_cause": row["unknown"] and not row["unknown_because"],
        "wrong_degraded_flag": delay
        and delay["degraded"] != (delay["error_bound"] is None or delay["error_bound"] > DEGRADED_ABOVE_US),
        "more_reordered_than_delivered": row.get("reordered", 0) > row["delivered"],
    }
    return [rule for rule, is_broken in broken.items() if is_broken]


def kind_of(row: Json) -> str:
    return "flow" if row["flow"] else "class" if "dscp" in row else "minute" if row["seconds"] == MINUTE_S else "path"


def key_of(row: Json) -> str:
    """What tells a row from the others of its group."""
    if row["flow"]:
        return f"{row['from']} {sorted(row['flow'].items())}"
    return f"{row['from']} dscp {row['dscp']}" if "dscp" in row else str(row["from"])


def summarise(rows: list[Json]) -> Json:
    """One entry for each set of rows that must turn final together."""
    groups: dict[str, list[Json]] = {}
    for row in rows:
        kind = kind_of(row)
        groups.setdefault(f"{row['time']} {row['src_site']} {row['dst_site']} {row['segment']} {kind}", []).append(row)
    return {name: summarise_group(members) for name, members in groups.items()}


def summarise_group(rows: list[Json]) -> Json:
    keys = list(map(key_of, rows))
    defects = {defect for row in rows for defect in defects_of(row)}
    if len(set(keys)) < len(keys):
        defects.add("row_repeated")
    if len({row["state"] for row in rows}) > 1:
        defects.add("half_final")
    text = "\n".join(sorted(json.dumps(row, sort_keys=True) for row in rows))
    return {
        "final": rows[0]["state"] == "final",
        "digest": hashlib.sha256(text.encode()).hexdigest()[:16],
        "rows": len(rows),
        "counts": [sum(row.get(name, 0) for row in rows) for name in COUNTS],
        "sparsest": dict(sorted((row["from"], row["one_in"]) for row in rows)),
        "lost": {key: row["lost"] for key, row in zip(keys, rows, strict=True) if row["lost"]},
        "waiting_for": sorted({probe for row in rows for probe in row["waiting_for"]}),
        "defects": sorted(defects),
    }


def write_down(log: Path, entry: Json) -> None:
    if "rows" in entry:
        entry["groups"] = summarise(entry.pop("rows"))
    with log.open("a") as file:
        print(json.dumps(entry), file=file)


class Reader:
    def __init__(self, options: argparse.Namespace, url: str, name: str) -> None:
        self.options = options
        self.url = url
        self.log = options.out / f"{name}.jsonl"
        self.chance = random.Random(name)
        self.headers = {"Authorization": f"Bearer {options.token_file.read_text().strip()}"}
        self.connection = http.client.HTTPSConnection(
            urlsplit(url).netloc, timeout=TIMEOUT_S, context=ssl.create_default_context(cafile=options.authority)
        )

    def running(self) -> bool:
        return bool(time.time() < self.options.start + self.options.duration + self.options.settle)

    def get(self, route: str, query: Json) -> Json:
        self.connection.request("GET", f"/api/v1/{route}?{urlencode(query)}", headers=self.headers)
        response = self.connection.getresponse()
        body = response.read()
        if response.status != http.HTTPStatus.OK:
            raise OSError(f"status {response.status}: {body[:200]!r}")
        answer: Json = json.loads(body)
        return answer

    def fetch(self, route: str, query: Json) -> Json:
        page = self.get(route, query)
        if route == "status":
            return {"answered": time.time(), "status": page}
        rows, omissions = page["rows"], page.get("omissions", [])  # 0.6.0 has none, and so gets no excuse.
        while route != "stream" and page["next"] is not None:
            page = self.get(route, query | {"cursor": page["next"]})
            rows += page["rows"]
            omissions += page.get("omissions", [])
        return {"answered": time.time(), "rows": rows, "omissions": omissions, "next": page["next"]}

    def ask(self, route: str, query: Json) -> None:
        write_down(self.log, self.hear(route, query))

    def hear(self, route: str, query: Json) -> Json:
        entry: Json = {"api": self.url, "route": route, "query": query, "asked": time.time()}
        try:
            entry |= self.fetch(route, query)
        except (OSError, http.client.HTTPException) as error:
            self.connection.close()
            entry["error"] = repr(error)
            time.sleep(0.2)
        return entry

    def each_second(self, action: Callable[[int], object]) -> None:
        while self.running():
            now = time.time()
            action(int(now))
            time.sleep(max(0.0, now + 1 - time.time()))


def segments(options: argparse.Namespace) -> Json:
    """The part of a query that chooses the segments to read."""
    return {} if options.every_row else {"segment": "wan"}


def follow(reader: Reader, site: str) -> None:
    """Another process digests the pages. That takes longer than serving them, and would count as the collector's."""
    query = segments(reader.options) | {"start": reader.options.start, "wait": 1}
    if site != EVERY_SITE:
        query["src_site"] = site
    gc.disable()  # Pages have many objects and no cycles.
    with ProcessPoolExecutor(1) as scribe:
        written = []
        while reader.running():
            entry = reader.hear("stream", query)
            written.append(scribe.submit(write_down, reader.log, entry))
            if cursor := entry.get("next"):
                query = query | {"cursor": cursor}
        for page in written:
            page.result()


def watch_live(reader: Reader, site: str) -> None:
    query = segments(reader.options) | {"src_site": site}
    reader.each_second(lambda now: reader.ask("paths", query | {"start": now - LIVE_WINDOW_S, "end": now + 1}))


def revisit(reader: Reader, site: str) -> None:
    """Goes back to earlier seconds: rows out of any site and into this one, and the flows of one direction."""
    options = reader.options

    def ask(now: int) -> None:
        second = reader.chance.randint(options.start, max(options.start, now - 2))
        source = reader.chance.choice(options.site)
        reader.ask("paths", segments(options) | {"src_site": source, "start": second, "end": second + 3})
        reader.ask("paths", {"dst_site": site, "start": second, "end": second + 1})
        if options.every_row:
            reader.ask("paths", {"src_site": site, "by": "dscp", "start": second, "end": second + 1})
        # Few enough different seconds that each is read several times.
        second -= (second - options.start) % 10
        other = options.site[: options.closely][options.site.index(site) - 1]
        direction = segments(options) | {"src_site": site, "dst_site": other}
        reader.ask("flows", direction | {"start": second, "end": second + 1})

    reader.each_second(ask)


def watch_status(reader: Reader, _site: str) -> None:
    reader.each_second(lambda _now: reader.ask("status", {}))


def whole_minutes(options: argparse.Namespace, site: str) -> Json:
    """A query for the site's rows in every minute that has traffic."""
    start, end = options.start, options.start + options.duration
    return segments(options) | {"src_site": site, "start": start - start % MINUTE_S, "end": end + -end % MINUTE_S}


def watch_minutes(reader: Reader, site: str) -> None:
    """Asking for a roll-up closes the time around a replay, and must close none that a live probe has yet to fill."""
    while reader.running():
        reader.ask("paths", whole_minutes(reader.options, site) | {"step": MINUTE_S})
        time.sleep(5)


def read_back(reader: Reader, site: str) -> None:
    """The last word of each collector, once the run has settled."""
    while reader.running():
        time.sleep(0.5)
    reader.ask("paths", whole_minutes(reader.options, site))


def run(job: Job, options: argparse.Namespace, url: str, site: str) -> None:
    job(Reader(options, url, f"{job.__name__}-{options.api.index(url)}-{site}"), site)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--api", action="append", required=True, help="a collector's URL (repeat for each)")
    parser.add_argument("--site", action="append", required=True, help="a site of the network (repeat for each)")
    parser.add_argument("--closely", type=int, default=5, help="how many of the sites get readers of their own")
    parser.add_argument("--every-row", action="store_true", help="read all segments and classes, not mainly `wan`")
    parser.add_argument("--token-file", type=Path, required=True)
    parser.add_argument("--authority", required=True, help="the certificate that signs the API's")
    parser.add_argument("--start", type=int, required=True, help="the Unix second at which the traffic starts")
    parser.add_argument("--duration", type=int, required=True, help="seconds of traffic")
    parser.add_argument("--settle", type=int, default=15, help="seconds to read on afterwards")
    parser.add_argument("--out", type=Path, required=True, help="a new folder for the record")
    options = parser.parse_args()
    options.out.mkdir(parents=True)
    jobs: list[tuple[Job, str]] = [(follow, EVERY_SITE), (watch_status, EVERY_SITE), (watch_minutes, options.site[0])]
    jobs += product((follow, watch_live, revisit, read_back), options.site[: options.closely])
    readers = [
        multiprocessing.Process(target=run, args=(job, options, url, site)) for job, site in jobs for url in options.api
    ]
    for reader in readers:
        reader.start()
    for reader in readers:
        reader.join()
    if any(reader.exitcode for reader in readers):
        raise SystemExit("a reader failed, so the record is incomplete")


if __name__ == "__main__":
    main()
