"""Writes sojourn(1) from the program's own help, so that the two cannot disagree. Usage: man_page.py PROGRAM OUT.gz"""

import gzip
import re
import subprocess
import sys

INTRODUCTION = """.TH SOJOURN 1
.SH NAME
sojourn \\- measure one-way delay and loss of real traffic between sites
.SH SYNOPSIS
.B sojourn
.I command
.RI [ options ]
.SH DESCRIPTION
Probes on taps keep the same packets by hash, and a cluster of collectors joins them into rows for each path, flow and
second. A command that fails names the cause and exits with a status other than 0.
.SH FILES
.TP
.I /etc/sojourn
The network file, the secrets folder, and each service's options.
.TP
.I /var/lib/sojourn
Each service's data.
.TP
.I /usr/share/doc/sojourn
The manual. Start with deploying.md.
.SH COMMANDS
"""


def help_of(*command: str) -> str:
    return subprocess.run([*command, "--help"], check=True, capture_output=True, text=True).stdout


def section(program: str, command: str) -> str:
    lines = help_of(program, command).replace(program, "sojourn").strip().splitlines()
    escaped = "".join("\\&" + line.replace("\\", "\\e").replace("-", "\\-") + "\n" for line in lines)
    return f".SS {command}\n.nf\n{escaped}.fi\n"


def main(program: str, out: str) -> None:
    commands = re.findall(r"^  (\S+)", help_of(program).split("Subcommands:")[1], re.MULTILINE)
    page = INTRODUCTION + "".join(section(program, command) for command in commands)
    with open(out, "wb") as file:
        file.write(gzip.compress(page.encode(), mtime=0))


if __name__ == "__main__":
    main(*sys.argv[1:])
