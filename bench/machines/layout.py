"""The machines of a test, and the case that they play (docs/promises.md)."""

import math
import tomllib
from dataclasses import dataclass, field, replace
from pathlib import Path

REPORT_PORT, ETCD_PORT, API_PORT = 7441, 2379, 8441
CHECKING_PORT = 7450  # The reader keeps it open until it has compared all rows with the truth.
ZONES = ("z1", "z2", "z3")  # Collectors lie in these in turn.
ENDED_BY = {"kill": "start", "lose": "start", "pause": "resume", "cut": "heal"}
RESTARTS = ("upgrade", "go_back")
RESTART_S = 3


@dataclass
class Feeder:
    host: str
    parts: list[list[int]]  # Each is the --part and --parts of one `sojourn emulate feed`.
    group: str = ""

    def feeds(self, site_number: int) -> bool:
        return any(site_number % parts == part for part, parts in self.parts)


@dataclass
class Rig:
    collectors: dict[str, str]  # Hosts by name.
    reader: str
    feeders: list[Feeder]
    interface: str
    secrets: Path
    zones: bool  # Whether the cluster is told of the zones.

    @classmethod
    def read(cls, file: Path) -> "Rig":
        table = tomllib.loads(file.read_text())
        collectors = {f"c{number}": host for number, host in enumerate(table["collectors"], 1)}
        feeders = [Feeder(**feeder) for feeder in table["feeder"]]
        secrets = file.with_suffix(".secrets")
        return cls(collectors, table["reader"], feeders, table["interface"], secrets, table.get("zones", False))

    def collectors_in(self, zone: str) -> list[str]:
        return list(self.collectors)[ZONES.index(zone) :: len(ZONES)]

    def zone_options(self) -> list[str]:
        return [f"--zone={name}={zone}" for zone in ZONES if self.zones for name in self.collectors_in(zone)]

    def etcd_members(self) -> dict[str, str]:
        """Hosts by name."""
        return {f"e{number}": host for number, host in enumerate(list(self.collectors.values())[:3], 1)}

    def hosts_of(self, name: str) -> list[str]:
        """The host of a collector or an etcd member, or those of a group of sites."""
        servers = self.collectors | self.etcd_members()
        return [servers[name]] if name in servers else [f.host for f in self.feeders if f.group == name]

    def collector_options(self) -> list[str]:
        return [f"--collector={name}={host}:{REPORT_PORT}" for name, host in self.collectors.items()]

    def etcd_options(self, option: str) -> list[str]:
        return [f"{option}={name}={host}:{ETCD_PORT}" for name, host in self.etcd_members().items()]

    def api_of(self, collector: str) -> str:
        return f"https://{self.collectors[collector]}:{API_PORT}"

    def api_options(self, most: int) -> list[str]:
        apis = [f"--api={self.api_of(name)}" for name in self.collectors][:most]
        return [*apis, f"--token-file={self.secrets / 'token'}", f"--authority={self.secrets / 'ca.pem'}"]


@dataclass
class Fault:
    at: float
    do: str
    on: str = ""


@dataclass
class Case:
    duration: int
    faults: list[Fault] = field(default_factory=list)
    apart: str = ""
    outage: list[int] = field(default_factory=list)
    upgraded: str = ""

    @classmethod
    def read(cls, name: str) -> "Case":
        table = tomllib.loads(Path(__file__).with_name("cases.toml").read_text())[name]
        return cls(**table | {"faults": [Fault(**fault) for fault in table.get("faults", [])]})

    def on_rig(self, rig: Rig) -> "Case":
        """The same case, with each fault of a zone turned into one for each of its collectors."""
        faults = [
            replace(fault, on=name)
            for fault in self.faults
            for name in (rig.collectors_in(fault.on) if fault.on in ZONES else [fault.on])
        ]
        return replace(self, faults=faults)

    def absences(self, collector: str) -> list[tuple[float, float]]:
        """From and until when it is down, frozen or cut off. A slow collector is not absent."""
        own = [fault for fault in self.faults if fault.on == collector]
        return [
            (fault.at, next((end.at for end in own[place:] if end.do == ENDED_BY[fault.do]), math.inf))
            for place, fault in enumerate(own)
            if fault.do in ENDED_BY
        ] + [(fault.at, fault.at + RESTART_S) for fault in own if fault.do in RESTARTS]
