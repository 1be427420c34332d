"""A real chronyd that never touches the system clock, fed by a made-up GNSS receiver."""
import socket
import struct
import subprocess
import threading
import time
from pathlib import Path


class Chrony:
    """Becomes the source of `probe`, which `net` must list as "none". The receiver works while `has_fix` is set."""

    def __init__(self, net, probe, port=10323, options=""):
        self.net, self.port, self.has_fix, self.offset = net, port, True, lambda: 0.0
        self.base = f"{net.dir}/chrony-{probe}"
        Path(self.base + ".conf").write_text(
            f"refclock SOCK {self.base}.sock refid GNSS {options}\nport 0\ncmdport {port}\nbindcmdaddress 127.0.0.1\n"
            f"bindcmdaddress /\npidfile {self.base}.pid\n"
        )
        clock = f'clock = {{ source = "chrony", path = "127.0.0.1:{port}" }}'
        Path(net.config).write_text(Path(net.config).read_text().replace('clock = "none"', clock, 1))
        self.start()
        threading.Thread(target=self.feed, daemon=True).start()

    def start(self):
        self.process = self.net.spawn("chronyd", "chronyd", "-x", "-d", "-u", "root", "-f", self.base + ".conf")

    def feed(self):
        out = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        while True:
            time.sleep(1)
            sample = struct.pack(
                "qqdiiii", *divmod(time.time_ns() // 1000, 10**6), self.offset(), 0, 0, 0, 0x534F434B
            )
            try:
                if self.has_fix:
                    out.sendto(sample, self.base + ".sock")
            except OSError:
                pass

    def tracking(self):
        command = ["chronyc", "-c", "-n", "-h", "127.0.0.1", "-p", str(self.port), "tracking"]
        return subprocess.run(command, capture_output=True, text=True).stdout.strip().split(",")

    def wait_until_settled(self):
        for _ in range(150):
            fields = self.tracking()
            if fields[-1] == "Normal" and float(fields[12]) > 0 and float(fields[9]) < 0.5:
                return
            time.sleep(1)
        raise RuntimeError(f"chronyd did not settle: {fields}")
