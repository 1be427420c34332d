#!/usr/bin/python3 -B
# bug: roles-4
"""`via` holds 200 nested inline tables, each under a key of 990 parts. The control's keys have one part."""
import subprocess

from rig.live_cluster import CONTROL, SOJOURN, main


def test(folder):
    name = ".".join("a" * (1 if CONTROL else 990))
    file = folder / "network.toml"
    file.write_text(
        '[[site]]\nname = "a"\nprefixes = ["10.1.0.0/16"]\nvia = ' + f"{{x=1,{name}=" * 200 + "1" + "}" * 200 + "\n"
    )
    done = subprocess.run([SOJOURN, "check", file], capture_output=True, text=True, timeout=60, cwd=folder)
    return (
        done.returncode == 1 and "network.toml:" in done.stderr,
        f"check exited {done.returncode} on {file.stat().st_size} bytes: {done.stderr[-100:]!r}",
    )


main(test)
