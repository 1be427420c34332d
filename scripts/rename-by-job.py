#!/usr/bin/python3 -B
"""Gives plain names to types and finds, and moves files to match (journal/plain-names.md).

It is repeatable: run on any commit from before the move, it gives that commit under the new names. It changes no logic.
"""

import ast
import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FINDS = Path("tests/finds")
SYSTEM = Path("tests/system").resolve()
FIND_NAMES = Path(__file__).with_name("rename-by-job.txt")

# Copies of one rig share a name. The first is kept.
RIGS = {
    "analyzed_taps.py": "cases/taps.py sieve/taps.py public/taps.py",
    "askers.py": "carter/askers.py",
    "audit_answers.py": "carter/audit.py",
    "audit_packet_counts.py": "carter/traffic.py",
    "blind_captures.py": "outlets/blind.py",
    "branching_journeys.py": "assayer/journeys.py",
    "browser_demo.py": "screens/rig.py",
    "browser_replays.py": "flows/replays.py",
    "capture_replays.py": "wheeler/replays.py",
    "check_record.py": "chaos/check.py",
    "chrony.py": "assayer/chrony.py",
    "churn.py": "disks/churn.py",
    "claims.py": "falconer/claims.py",
    "clock_behind.c": "cellar/behind.c",
    "clock_later.c": "courier/later.c",
    "clocked_wan.py": "delays/net.py",
    "disk_case.py": "disks/common.py cellar/common.py",
    "disk_cluster.py": "disks/rig.py cellar/rig.py",
    "disk_tap.c": "disks/tap.c cellar/tap.c",
    "expiring.py": "courier/expiring.py",
    "fault_case.py": "chaos/case.py witness/case.py disks/hub/case.py",
    "fault_cluster.py": "chaos/rig.py disks/hub/rig.py",
    "fault_tap.c": "chaos/tap.c disks/hub/tap.c",
    "fault_world.py": "chaos/world.py witness/world.py disks/hub/world.py",
    "firewall.py": "cases/firewall.py",
    "flapping_taps.py": "thatcher/roofs.py",
    "flow_lists.py": "flows/lists.py",
    "fragments_and_esp.py": "miller/common.py",
    "full_disks.py": "disks/B90.py",
    "group_messages.py": "guards/groups.py",
    "group_on_two_circuits.py": "thatcher/groups.py",
    "group_sender_sweep.py": "thatcher/sender_sweep.py",
    "group_through_a_hub.py": "sawyer/timber.py",
    "group_with_two_senders.py": "sifter/senders.py",
    "hub_lines.py": "sums/hubs.py",
    "hub_nat.py": "flows/hub_nat.py",
    "hub_network.py": "upkeep/hubnet.py",
    "ipfix.py": "outlets/ipfix.py",
    "kernel_nat.py": "rates/kernel.py",
    "levels.py": "drayman/levels.py",
    "link_meter.py": "courier/meter.py",
    "live_alerts.py": "outlets/alerts.py",
    "live_cluster.py": "upkeep/rig.py",
    "load_with_faults.py": "chaos/load.py",
    "old_programs.py": "tanner/hides.py",
    "pings.py": "plumb/traffic.py",
    "prometheus.py": "lockman/alarms.py",
    "quick_expiry.py": "sums/ageing.py",
    "record_under_faults.py": "carter/record.py",
    "renewals_and_damage.py": "cooper/chores.py",
    "replayed_cluster.py": "sums/rig.py outlets/rig.py sieve/sums.py",
    "replayed_lane.py": "gleaner/replayed.py",
    "restore_steps.py": "falconer/restores.py",
    "restores_and_edits.py": "warden/steps.py",
    "routed_wan.py": "hubs/wan.py",
    "sampled_sites.py": "rates/rig.py",
    "steady_lanes.py": "mason/lanes.py",
    "tap_graphs.py": "proofer/rig.py",
    "two_hubs.py": "assayer/two_hubs.py",
    "two_interfaces.py": "chandler/wares.py",
    "two_sites.py": "porter/rig.py",
    "upgrade.py": "falconer/upgrade.py",
    "veth_probes.py": "capture/rig.py sieve/rig.py",
    "veth_sender.c": "capture/send.c sieve/send.c",
    "hub.toml": "screens/hub.toml",
}
# How the rigs and finds name each other's files: (text, its replacement, only in these old paths).
RIG_TEXTS = [
    ("{HERE}/tap.c", "{HERE}/disk_tap.c", "disks/rig.py"),
    (r"tap.c", "fault_tap.c", "chaos/"),
    ("/send.c", "/veth_sender.c", ""),
    ("/behind.c", "/clock_behind.c", ""),
    ("{Path(__file__).with_name('later.c')}", "{Path(__file__).parents[2]}/rig/clock_later.c", ""),
    ('parents[3] / "journal"', 'parents[2] / "journal"', "carter/audit.py"),
    ('rig = importlib.import_module("rig")', "import rig  # noqa: F401", "miller/common.py"),
    ("import importlib\n", "", "miller/common.py"),
    ("The rig of tests/finds/porter,", "two_sites.py,", ""),
    ("the cluster of tests/finds/witness", "the cluster of fault_case.py", ""),
    ("What these scripts share, on top of mason's and porter's rigs.", "Captures with two interfaces.", ""),
    ("What these scripts share, on top of cooper's chores.", "Restarts collectors on an earlier release.", ""),
    ("What these scripts share, on top of upkeep's rig.", "Renews, restores and damages a live_cluster.py.", ""),
    ("What these scripts share, on top of thatcher's rigs.", "A group or a tunnel that passes the hub c.", ""),
    ("What these scripts share, on top of porter's rig.", "Taps that flap or stop, for two_sites.py.", "thatcher/"),
    ("What these scripts share, on top of porter's rig.", "Steady traffic, direct or by a hub, for two_sites.py.", ""),
    ("Steps that several of these scripts share. `rig.py` is upkeep's, unchanged.", "Steps for live_cluster.py.", ""),
    ("What the scripts of this folder share:", "For disk_cluster.py:", ""),
    ("What the scripts of the finds share: a", "A", ""),
    ("upkeep's rig", "live_cluster.py", ""),
    ("gleaner's model of a WAN", "clocked_wan.py", ""),
    ("The rig of ../screens,", "browser_demo.py,", ""),
]
RIG_TOOLS = {"chaos/load.py", "chaos/check.py", "carter/record.py", "carter/audit.py", "disks/B90.py"}

SOURCES = {
    "src/cluster/admin/steward": "src/cluster/admin/admin_service",
    "src/cluster/charter/atlas": "src/cluster/charter/network_timeline",
    "src/cluster/input/ledger": "src/cluster/input/probe_runs",
    "src/cluster/input/roll": "src/cluster/input/probe_liveness",
    "src/cluster/recovery/witnesses": "src/cluster/recovery/confirmers",
    "src/match/fate/loss/ledger": "src/match/fate/loss/packet_balance",
    "src/match/rows/witness_memo": "src/match/rows/crossing_memo",
    "src/results/availability/old_reckoner": "src/results/legacy/old_reckoner",
}
# By folder: patterns for identifiers, and then for comments. Strings are left alone, since some name stored files.
Words = list[tuple[str, str]]
TIMELINE: Words = [("Atlas", "NetworkTimeline"), ("atlas", "timeline")]
WORDS: dict[str, tuple[Words, Words]] = {
    "src/cli/verify_command": (TIMELINE, []),
    "src/cluster/": (
        [
            *TIMELINE,
            ("ALedgerThatFailsToReadAtTheStartIs", "ProbeRunsThatFailToReadAtTheStartAre"),
            ("Ledger", "ProbeRuns"),
            ("(?:the_)?ledger", "probe_runs"),
            (r"\bRoll\b", "ProbeLiveness"),
            (r"\broll(_?)\b", r"liveness\1"),
            ("Steward", "AdminService"),
            ("steward", "admin_service"),
            ("Witnesses", "Confirmers"),
            ("witnesses", "confirmers"),
        ],
        [
            (r"\bAtlas\b", "NetworkTimeline"),
            (r"\b([Aa])n atlas\b", r"\1 timeline"),
            (r"\batlas\b", "timeline"),
            (r"\bledger\b", "list of runs"),
            (r"\bLedger\b", "ProbeRuns"),
            (r"\bRoll\b(?!-| back| up)", "ProbeLiveness"),
            (r"\bthe roll\b(?!-| call)", "the probes' liveness"),
            (r"\bsteward\b", "admin service"),
            (r"\bwitnesses\b", "confirmers"),
            (r"\bwitness\b", "confirmer"),
        ],
    ),
    "src/match/": (
        [
            ("Ledger", "PacketBalance"),
            ("ledger", "balance"),
            (r"\bLoose\b", "Unmatched"),
            (r"\bgive_up\b", "mark_unknown"),
            ("WitnessMemo", "CrossingMemo"),
        ],
        [(r"\bLedger\b", "PacketBalance"), (r"\bledger(s?)\b", r"balance\1"), (r"\bgive_up\b", "mark_unknown")],
    ),
}
CPP_PIECE = re.compile(
    r"""(//[^\n]*|/\*.*?\*/)|(R"(\w*)\(.*?\)\3"|"(?:\\.|[^"\\\n])*"|(?<!\w)'(?:\\.|[^'\\\n])+')|(\w+)""", re.S
)

# Follows a script's imports as Python would, and prints where each one of each file leads.
IMPORT_TRACER = """
import ast, json, os, re, sys
from pathlib import Path
sys.path[:] = [os.path.dirname(os.path.abspath(sys.argv[1]))]
loaded, leads = {}, []
def follow(file):
    for node in sorted(ast.walk(ast.parse(open(file).read())), key=lambda node: getattr(node, "lineno", 0)):
        if isinstance(node, ast.Expr) and ast.unparse(node).startswith("sys.path.insert") and re.search("__file__|tests/finds", ast.unparse(node)):
            exec(ast.unparse(node), {"sys": sys, "os": os, "Path": Path, "__file__": file})
        names = [node.module] if isinstance(node, ast.ImportFrom) else [one.name for one in node.names] if isinstance(node, ast.Import) else []
        for name in names:
            is_new = name not in loaded
            if is_new:
                loaded[name] = next((f"{at}/{name}.py" for at in sys.path if os.path.exists(f"{at}/{name}.py")), None)
            if loaded[name]:
                leads.append((os.path.realpath(file), name, os.path.realpath(loaded[name])))
                if is_new and "/tests/finds/" in leads[-1][2]:
                    follow(loaded[name])
follow(os.path.abspath(sys.argv[1]))
print(json.dumps(leads))
"""  # noqa: E501


def git(*words: str) -> list[str]:
    return subprocess.run(["git", *words], check=True, capture_output=True, text=True).stdout.splitlines()


def edit(path: Path, text: str) -> None:
    if text != path.read_text():
        path.write_text(text)


def replace_all(text: str, words: Words) -> str:
    for pattern, replacement in words:
        text = re.sub(pattern, replacement, text)
    return text


def rename_in_cpp(text: str, code: Words, prose: Words) -> str:
    def piece(found: re.Match[str]) -> str:
        return replace_all(found[0], prose if found[1] else [] if found[2] else code)

    return CPP_PIECE.sub(piece, text)


def rename_types() -> dict[str, str]:
    moves = {}
    for old, new in SOURCES.items():
        moves |= {old + end: new + end for end in (".h", ".cpp", "_test.cpp") if Path(old + end).exists()}
    for name in git("ls-files", "src/*.h", "src/*.cpp"):
        for folder, (code, prose) in WORDS.items():
            if name.startswith(folder):
                edit(Path(name), rename_in_cpp(Path(name).read_text(), code, prose))
    for path, old, new in [
        ("src/match/CMakeLists.txt", "fate/loss/ledger", "fate/loss/left_group"),
        ("src/results/CMakeLists.txt", "TEST_CUTS estimates", "TEST_CUTS m"),
        ("docs/formats/peers.md", "LedgerNews", "ProbeRunsNews"),
    ]:
        edit(Path(path), Path(path).read_text().replace(old, new))
    return moves


def find_moves() -> dict[str, str]:
    by_bug = {path.stem: path for path in FINDS.glob("*/*-[0-9]*.py")}
    moves = {}
    for line in FIND_NAMES.read_text().splitlines():
        tester, entries = line.split(" ", 1)
        for number, subject, name in map(str.split, entries.split("|")):
            moves[str(by_bug.pop(f"{tester}-{number}"))] = f"{FINDS}/{subject}/{name}.py"
    assert not by_bug and len(set(moves.values())) == len(moves), by_bug
    return moves


def trace_imports(scripts: list[str], rigs: dict[str, str]) -> dict[tuple[str, str], str]:
    """For each (file, imported name) that leads to a rig, that rig's new module."""

    def trace(script: str) -> list[list[str]]:
        leads: list[list[str]] = json.loads(
            subprocess.check_output([sys.executable, "-S", "-c", IMPORT_TRACER, script])
        )
        return leads

    modules: dict[tuple[str, str], str] = {}
    with ThreadPoolExecutor(8) as pool:
        for leads in pool.map(trace, scripts):
            for file, name, target in leads:
                if not Path(target).is_relative_to(SYSTEM):
                    module = Path(rigs[os.path.relpath(target)]).stem
                    assert modules.setdefault((os.path.relpath(file), name), module) == module, (file, name)
    return modules


def import_from_the_package(path: Path, modules: dict[tuple[str, str], str]) -> None:
    lines = path.read_text().split("\n")
    for node in sorted(ast.walk(ast.parse(path.read_text())), key=lambda node: -getattr(node, "lineno", 0)):
        if isinstance(node, ast.ImportFrom) and (module := modules.get((str(path), node.module or ""))):
            lines[node.lineno - 1] = lines[node.lineno - 1].replace(f"from {node.module} ", f"from rig.{module} ")
        elif isinstance(node, ast.Import) and (module := modules.get((str(path), node.names[0].name))):
            name = node.names[0].asname or node.names[0].name
            new = f"from rig import {module}" + f" as {name}" * (name != module)
            lines[node.lineno - 1] = lines[node.lineno - 1].replace(ast.unparse(node), new)
        elif isinstance(node, ast.Expr) and re.match(r"sys\.path\.insert.*(__file__|tests/finds)", ast.unparse(node)):
            del lines[node.lineno - 1 : node.end_lineno]
    text = "\n".join(lines).replace("  # noqa: E402, ", "  # noqa: ").replace("  # noqa: E402", "")
    for name, line in [("sys", "import sys\n"), ("os", "import os\n"), ("Path", "from pathlib import Path\n")]:
        if not any(isinstance(node, ast.Name) and node.id == name for node in ast.walk(ast.parse(text))):
            own = [node.lineno for node in ast.parse(text).body if ast.unparse(node) == line.strip()]
            text = "".join(one for number, one in enumerate(text.splitlines(True), 1) if number not in own)
    edit(path, text)


def sort_finds() -> dict[str, str]:
    finds = find_moves()
    rigs = {f"{FINDS}/{old}": f"tests/rig/{new}" for new, olds in RIGS.items() for old in olds.split()}
    kept = [f"{FINDS}/{olds.split()[0]}" for olds in RIGS.values()]
    for file in [*finds, *kept]:
        text = Path(file).read_text()
        for old, new, place in RIG_TEXTS:
            text = text.replace(old, new) if file.startswith(f"{FINDS}/{place}") else text
        for tool in RIG_TOOLS:
            text = re.sub(rf"\b(\w+/)?{re.escape(Path(tool).name)}", Path(rigs[f"{FINDS}/{tool}"]).name, text)
        edit(Path(file), text)
    outside = ["tests/system/random_sources.py"]
    modules = trace_imports([*finds, *outside, *(rig for rig in kept if os.access(rig, os.X_OK))], rigs)
    for file in [*finds, *(rig for rig in kept if rig.endswith(".py"))]:
        import_from_the_package(Path(file), modules)
    user = Path(outside[0])
    edit(user, user.read_text().replace(' / "finds" / "delays"))\nfrom net ', "))\nfrom rig.clocked_wan "))

    open_bugs, quick = (re.sub("#.*", "", (FINDS / name).read_text()).split() for name in ("open.txt", "quick.txt"))
    for path in map(Path, finds):
        marks = [path.stem, *["slow"] * (path.stem not in quick), *["open"] * (path.stem in open_bugs)]
        edit(path, path.read_text().replace("\n", f"\n# bug: {', '.join(marks)}\n", 1))
    links = [str(path) for path in FINDS.glob("*/*") if path.is_symlink()]
    git("rm", "-qf", *links, *(rigs.keys() - kept), f"{FINDS}/open.txt", f"{FINDS}/quick.txt")
    return finds | rigs


def fixed_bugs() -> dict[str, str]:
    fixed = [path for path in Path("journal/bugs").glob("*.md") if "\nState: fixed." in path.read_text()]
    return {str(path): f"journal/bugs/fixed/{path.name}" for path in fixed}


def move(moves: dict[str, str]) -> None:
    """Moves the files, and mends every include, link and path that names one."""
    known = moves | {old.removeprefix("src/"): new.removeprefix("src/") for old, new in moves.items()}
    names = git("grep", "-Il", "", "--", ".", ":!tests/fixtures", ":!scripts/rename-by-job.*")
    for name in names:

        def relink(found: re.Match[str], name: str = name) -> str:
            target = os.path.normpath(Path(name).parent / found[1])
            if not os.path.exists(target) and target not in moves or not {name, target} & moves.keys():
                return found[0]
            return "](" + os.path.relpath(moves.get(target, target), Path(moves.get(name, name)).parent)

        text = Path(name).read_text()
        text = re.sub(r"\]\(([^)#:\s]+)", relink, text) if name.endswith(".md") else text
        edit(Path(name), re.sub(r"(?<![\w./-])\w[\w/-]*/[\w-]+\.\w+", lambda path: known.get(path[0], path[0]), text))
    for old, new in moves.items():
        if Path(old).exists():
            os.renames(old, new)


def tidy() -> None:
    git("add", "-A")
    changed = git("diff", "--cached", "--name-only", "--no-renames", "--diff-filter=d")
    subprocess.run(["clang-format", "-i", *(name for name in changed if name.endswith((".h", ".cpp")))], check=True)
    subprocess.run(["black", "-q", "-l", "120", *(name for name in changed if name.endswith(".py"))], check=True)
    git("add", "-A")


if __name__ == "__main__":
    move(rename_types() | sort_finds() | fixed_bugs())
    tidy()
