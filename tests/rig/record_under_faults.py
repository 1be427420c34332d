#!/usr/bin/python3 -B
"""Runs clusters under load and faults, records what clients ask and get, and checks the record against the promises.

record_under_faults.py [--seed N] [--keep FOLDER] [--seconds N] [--round three|six|...]... [--faults SCRIPT]

With no options it draws a seed, and plays three collectors and then six in three zones, which takes about five minutes
on three cores. Both networks have a hub, multicast and a NAT. It needs root. A SCRIPT is as in load_with_faults.py.
It exits 1 if a promise is broken in a way that audit_answers.py does not list as known, and 2 if the harness failed.
`--control` leaves the faults out."""

import argparse
import multiprocessing
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from rig import askers
from rig import audit_answers as audit
from rig import load_with_faults as load
from rig.fault_cluster import SOJOURN, isolate, sh

ROUNDS = {
    "three": {"plan": "chaos", "tangle": 1},
    "six": {"plan": "probes", "collectors": 6, "zones": 3},
    "zones": {"plan": "zones", "collectors": 6, "zones": 3, "tangle": 4},
    "single": {"plan": "single", "collectors": 6, "one_in": "4", "tangle": 3},
    "links": {"plan": "links", "one_in": "4", "slow": 1},
    "orders": {"plan": "orders"},
    "no-etcd": {"plan": "no-etcd", "tangle": 1},
    "spools": {"plan": "probes", "probe_disks": 1, "tangle": 2, "doubled": "ops-blue,hub-red"},
    "windows": {"plan": "probes", "windows": True},
    "hub-nat": {"plan": "probes", "tangle": 3},
    "turn-round": {"plan": "probes", "tangle": 4, "one_in": "4"},
    "auto": {"plan": "probes", "one_in": "auto", "link_mbps": 30, "tangle": 1},
    "free-clocks": {"plan": "probes", "free_clocks": "north,nat"},
    "expiry": {"plan": "single", "keep_seconds": 40},
}


def add_windows(rig):
    """Maintenance windows of some seconds each."""
    chance, text = random.Random(rig.seed), rig.config.read_text()
    for start in range(rig.t0 + 12, rig.t0 + rig.seconds, 13):
        times = [time.strftime("%FT%TZ", time.gmtime(t)) for t in (start, start + chance.randint(3, 9))]
        carrier, site = f'carrier = "{chance.choice(["Blue", "Red"])}"\n', f'site = "{chance.choice(rig.sites)}"\n'
        text += "[[maintenance]]\nstart = {}\nend = {}\n".format(*times) + chance.choice(
            [carrier, site, carrier + site]
        )
    rig.config.write_text(text)
    sh(f"{SOJOURN} apply {rig.admin}")


def play_round(out, seed, seconds, script, plan, windows=False, **shape):
    def play(rig, faults):
        if windows:
            add_windows(rig)
        stop = multiprocessing.Event()
        clients = askers.start(rig, stop)
        if script is None:
            load.play_random(rig, faults, plan, rig.t0 + seconds, faults.chance)
        else:
            load.play_script(rig, faults, script)
        time.sleep(max(0, rig.t0 + seconds - time.time()))
        # The clients go on until the rows that they are owed are final.
        note = rig.note

        def note_and_stop(what, *names, **more):
            note(what, *names, **more)
            if what == "drained":
                stop.set()
            if what == "end":
                for client in clients:
                    client.join(40)

        rig.note = note_and_stop

    load.check.check = audit.audit
    return load.run(out, seed, seconds=seconds, play=play, rate=150, flows=5, **shape)


def play_alone(options):
    """One round, in namespaces of its own."""
    isolate()
    name, code = options.round[0], 2
    folder = Path(options.keep or tempfile.mkdtemp(prefix="record-"))
    try:
        print(f"== {name}, seed {options.seed}", flush=True)
        broken = play_round(folder / name, options.seed, options.seconds, options.faults, **ROUNDS[name])
        print(f"BUG: {', '.join(broken)}" if broken else "held: no promise was broken in a new way")
        code = 1 if broken else 0
    except Exception:
        traceback.print_exc()
        print("the harness failed")
    finally:
        if not options.keep:
            shutil.rmtree(folder, ignore_errors=True)
        sys.stdout.flush()
        os._exit(code)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--keep")
    parser.add_argument("--seconds", type=int, default=85)
    parser.add_argument("--round", action="append", choices=ROUNDS)
    parser.add_argument("--faults")
    parser.add_argument("--control", dest="faults", action="store_const", const="")
    parser.add_argument("--alone", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.alone:
        play_alone(options)
    shared = [f"--{k}={getattr(options, k)}" for k in ("keep", "seconds", "faults") if getattr(options, k) is not None]
    codes = [
        subprocess.call([sys.executable, "-B", __file__, "--alone", f"--round={name}", f"--seed={seed}", *shared])
        for seed, name in enumerate(options.round or ["three", "six"], options.seed)
    ]
    return 1 if 1 in codes else 2 if any(codes) else 0


if __name__ == "__main__":
    sys.exit(main())
