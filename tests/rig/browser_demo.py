"""`sojourn demo` in a network namespace of its own, and its console in headless Chromium.

Faults come from the scenario, or are signals to the demo's probes. The page is only read: nothing in it is replaced.
"""
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse
import urllib.request
from pathlib import Path

SOJOURN = os.path.abspath(os.environ.get("SOJOURN", "build/bin/sojourn"))
CONTROL = "--control" in sys.argv
VERBOSE = "--verbose" in sys.argv
LENGTHS = {10: "10 s", 60: "1 min", 300: "5 min", 3600: "1 hour", 86400: "1 day", 2592000: "30 days"}
FLAGS = """--headless --no-sandbox --disable-gpu --disable-quic --no-first-run --disable-background-networking
    --disable-component-update --disable-sync --disable-dev-shm-usage --window-size=1400,1600""".split()

# All that a screen says, read at one moment.
READ = """
const all = (selector, root = document) => [...root.querySelectorAll(selector)];
const text = (element) => element ? element.innerText.replace(/\\s+/g, " ").trim() : "";
const loss = (root) => {
  const one = root.querySelector(".loss");
  return one && {figure: text(one.querySelector(".whole")), text: text(one),
                 colour: one.querySelector(".swatch")?.className.replace("swatch ", "")};
};
const rows = (card) => all(`${card} tbody tr`).map((row) => ({
  text: text(row), loss: loss(row),
  cells: Object.fromEntries(all("td", row).map((cell) => [cell.dataset.heading, text(cell)])),
  links: all("a", row).map((link) => ({text: text(link), href: link.href, title: link.title}))}));
const tip = document.querySelector(".tip");
return {
  period: text(document.querySelector("#period")), text: text(document.querySelector("main")),
  busy: !!document.querySelector("[aria-busy=true], progress"),
  notices: all(".notice").map((one) => one.textContent),
  findings: all(".finding").map((one) => ({text: text(one),
    links: all("a", one).map((link) => ({text: text(link), href: link.href}))})),
  tiles: Object.fromEntries(all(".tile").map((one) => [one.id, {value: text(one.querySelector("b")), text: text(one)}])),
  entries: all(".entry").map((one) => ({
    card: text(one.closest(".card").querySelector("h2")), name: text(one.querySelector("b")), text: text(one),
    stage: one.parentElement.querySelector("h3")?.textContent ?? "", step: !!one.closest(".legs"), loss: loss(one)})),
  empty: all(".stage > .empty").map((one) => ({
    card: text(one.closest(".card").querySelector("h2")), text: text(one),
    stage: one.parentElement.querySelector("h3").textContent})),
  worst: rows("#worst"), classes: rows("#classes"), flows: rows("#flows"), incidents: rows("#incidents"),
  readings: rows("#history"), classes_text: text(document.querySelector("#classes")),
  strips: all(".strip").map((strip) => all(".state", strip).map((run) => [run.classList[1], Number(run.style.flexGrow)])),
  troubles: all(".trouble").map(text),
  tip: tip && {name: text(tip.querySelector("b")), text: text(tip), loss: loss(tip)},
};"""  # noqa: E501


class Harness(Exception):
    """The set-up did not come about, so there is no verdict."""


def need(condition, what):
    if not condition:
        raise Harness(what)
    return condition


def wait_for(condition, what, seconds=60):
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        need(time.monotonic() < deadline, f"waited {seconds} s for {what}")
        time.sleep(0.15)
    return value


def length(seconds):
    return LENGTHS.get(seconds, f"{seconds} s")


def share_of(figure):
    """The share that a plain figure such as "2.5%" gives, or None for a range or for words."""
    match = re.fullmatch(r"(?:▲ )?([\d.e-]+)%", figure or "")
    return float(match[1]) / 100 if match else None


class Rig:
    def __init__(self, folder):
        self.folder, self.demo, self.driver = folder, None, None
        self.checks, self.wrong = 0, []

    def start(self, scenario):
        from selenium import webdriver
        from selenium.webdriver.chrome.service import Service

        (self.folder / "scenario.toml").write_text(scenario)
        command = [SOJOURN, "demo", "--dir", self.folder / "demo", "--scenario", self.folder / "scenario.toml"]
        log = self.folder / "demo.log"
        self.demo = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log.open("w"), stderr=subprocess.STDOUT)
        options = webdriver.ChromeOptions()
        for flag in [*FLAGS, f"--user-data-dir={self.folder}/browser"]:
            options.add_argument(flag)
        self.driver = webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)
        described = self.folder / "demo" / "cluster.json"
        wait_for(lambda: described.exists() or self.demo.poll() is not None, "the cluster", 120)
        need(self.demo.poll() is None, f"the demo failed: {log.read_text()[-300:]}")
        self.cluster = json.loads(described.read_text())
        self.api = self.cluster["collectors"][0]["api"]

        def first():
            return [row["time"] for row in self.rows(start=0, end=2**32 - 1, state="final") if row["sent"]]

        self.zero = min(wait_for(first, "the first final rows", 90))  # The scenario's second 0.

    def get(self, route, **parameters):
        with urllib.request.urlopen(
            f"{self.api}/api/v1/{route}?{urllib.parse.urlencode(parameters)}", timeout=60
        ) as reply:
            return json.load(reply)

    def rows(self, route="paths", **parameters):
        page = self.get(route, **parameters)
        return page["rows"] + (self.rows(route, **{**parameters, "cursor": page["next"]}) if page["next"] else [])

    def until(self, second):
        time.sleep(max(0, self.zero + second - time.time()))

    def final_through(self, second):
        self.until(second)
        wait_for(
            lambda: (self.get("status")["oldest_unfinished"] or 0) >= self.zero + second, f"second {second} to be final"
        )

    def family(self):
        """The demo and the processes that it started."""
        found, queue = [], [self.demo.pid] if self.demo else []
        while queue:
            found.append(queue.pop())
            for children in Path(f"/proc/{found[-1]}/task").glob("*/children"):
                with contextlib.suppress(OSError):
                    queue += map(int, children.read_text().split())
        return found

    def signal(self, probe, number):
        pid = next(one["pid"] for one in self.cluster["probes"] if one["name"] == probe)
        need(pid in self.family(), f"{probe} is not running")
        os.kill(pid, number)

    def read(self):
        return self.driver.execute_script(READ)

    def follow(self, url):
        """Loads a screen afresh, and returns what it says once it has its answers."""
        self.driver.get("about:blank")
        self.driver.get(url)

        def loaded():
            screen = self.read()
            return (
                screen["text"]
                and not screen["busy"]
                and not re.search("Loading…|No answer|Stale since", screen["text"])
                and screen
            )

        return wait_for(loaded, url, 45)

    def open(self, view, **settings):
        settings = {name: value for name, value in settings.items() if value is not None}
        return self.follow(f"{self.api}/#/{view}?{urllib.parse.urlencode(settings)}")

    def keys(self, selector, *keys):
        self.driver.find_element("css selector", selector).send_keys(*keys)

    def point(self, src, dst):
        """Moves to a cell of the open Overview's matrix by keyboard, and returns what its tip says."""
        from selenium.webdriver.common.keys import Keys

        sites = self.get("matrix")["sites"]
        moves = [Keys.UP, Keys.LEFT] * len(sites) if self.read()["tip"] else [Keys.LEFT]
        self.keys("#matrix canvas", *moves, *[Keys.DOWN] * sites.index(src), *[Keys.RIGHT] * sites.index(dst))
        return wait_for(
            lambda: (tip := self.read()["tip"]) and tip["name"].startswith(f"{src} → {dst}") and tip, "the tip", 10
        )

    def judge(self, where, holds, said):
        """`where` is (screen, details)."""
        self.checks += 1
        if not holds:
            self.wrong.append((where, said))
        if VERBOSE or not holds:
            print(f"{'ok   ' if holds else 'WRONG'} {', '.join(where)}: {said}", flush=True)

    def stop(self):
        with contextlib.suppress(Exception):
            self.driver and self.driver.quit()
        for pid in self.family():
            with contextlib.suppress(OSError):
                os.kill(pid, signal.SIGKILL)
        self.demo and self.demo.wait()


def main(play, fault):
    """Exits 1 if any of `play`'s checks fails, 0 if all hold, and 2 if it could not make them."""
    if not os.environ.get("CONSOLE_RIG_INSIDE"):
        if subprocess.run(["unshare", "-n", "true"]).returncode:
            print("no verdict: cannot make a network namespace")
            sys.exit(2)
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "CONSOLE_RIG_INSIDE": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    rig = Rig(Path(tempfile.mkdtemp(prefix="console-")))
    os.environ["TMPDIR"] = str(rig.folder)
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        facts = play(rig)
        need(rig.checks, "nothing was checked")
        screens = ", ".join(dict.fromkeys(where[0] for where, _ in rig.wrong))
        last = f"{len(rig.wrong)} of {rig.checks} checks show {fault}" + f" ({screens})" * bool(screens) + f"; {facts}"
        code = int(bool(rig.wrong))
    except Exception as error:
        traceback.print_exc()
        last, code = f"no verdict: {(str(error).splitlines() or [repr(error)])[0]}", 2
    finally:
        rig.stop()
        time.sleep(0.5)
        shutil.rmtree(rig.folder, ignore_errors=True)
    print(last)
    sys.exit(code)
