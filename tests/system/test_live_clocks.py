"""Live streams with bad clocks, stalls and a real chronyd, through real probes and collectors."""

import getpass
import random
import signal
import socket
import struct
import subprocess
import time

from harness import sojourn, wait_for

DELAY = 0.020
PACKET_GAP = 0.005
LOST_ONE_IN = 50


def network(clocks):
    sites = [f'[[site]]\nname = "{name}"\nprefixes = ["10.{i}.0.0/16"]\n' for i, name in enumerate("ab", 1)]
    probes = [
        f'[[probe]]\nname = "{name}"\nsite = "{name[0]}"\nposition = "handoff"\nclock = {clock}\n'
        for name, clock in clocks.items()
    ]
    return "\n".join(["[sampling]\none_in = 1\n", *sites, *probes])


class Tap:
    """A probe that reads a pcap stream, whose stamps are true time passed through `clock`."""

    def __init__(self, cluster, name, clock=lambda now: now):
        self.process = cluster.run(name, "--read", "-", stdin=subprocess.PIPE)
        self.clock = clock
        self.due = []
        self.write(struct.pack("<IHHiIII", 0xA1B23C4D, 2, 4, 0, 0, 65535, 101))

    def write(self, data):
        self.process.stdin.write(data)
        self.process.stdin.flush()

    def flush(self, now):
        self.due.sort()
        records = []
        while self.due and self.due[0][0] <= now:
            passed, packet = self.due.pop(0)
            seconds, nanos = divmod(round(self.clock(passed) * 1e9), 10**9)
            records.append(struct.pack("<IIII", seconds, nanos, len(packet), len(packet)) + packet)
        self.write(b"".join(records))


def udp(source, destination, number, port=5001):
    addresses = bytes([10, source, 0, 1, 10, destination, 0, 1])
    return struct.pack(">BBHHHBBH8sHHHHI", 0x45, 0, 32, 0, 0, 64, 17, 0, addresses, 5000, port, 12, 0, number)


def schedule(a, b, start, seconds):
    """Sends both ways, and loses packets from a to b. Returns the number lost."""
    chance = random.Random(1)
    lost = 0
    for number in range(round((seconds + 4) / PACKET_GAP)):
        sent = start + (number + 0.5) * PACKET_GAP
        dropped = 1.5 < sent - start < seconds - 0.5 and number % LOST_ONE_IN == 0
        lost += dropped
        for near, far, packet, arrives in ((a, b, udp(1, 2, number), not dropped), (b, a, udp(2, 1, number), True)):
            near.due.append((sent, packet))
            if arrives:
                far.due.append((sent + DELAY + chance.uniform(0, 0.001), packet))
    return lost


def play(a, b, seconds, each_turn=lambda elapsed: (True, True)):
    """Writes a schedule in real time. Returns its start, and the number lost."""
    start = int(time.time()) + 1
    lost = schedule(a, b, start, seconds)
    while a.due or b.due:
        time.sleep(0.01)
        for tap, writing in zip((a, b), each_turn(time.time() - start)):
            if writing:
                tap.flush(time.time())
    return start, lost


def final_rows(cluster, start, seconds):
    def complete():
        query = {"start": start + 1, "end": start + seconds, "src_site": "a", "segment": "wan", "state": "final"}
        rows = [row for row in cluster.rows(**query) if row["from"] == "a1"]
        return rows if len(rows) == seconds - 1 else None

    return wait_for(complete)


def assert_right(rows, lost):
    assert sum(row["lost"] for row in rows) == lost
    assert sum(row["unknown"] for row in rows) == 0
    for row in rows:
        assert abs(row["sent"] * PACKET_GAP - 1) < 0.1
        if delay := row["delay_us"]:
            assert DELAY * 1e6 - delay["error_bound"] <= delay["min"]
            assert delay["max"] <= DELAY * 1e6 + 1000 + delay["error_bound"]


def test_clocks_that_are_hours_off_drift_and_step(start_cluster):
    cluster = start_cluster(network({"a1": '{ source = "none" }', "b1": '{ source = "none" }'}))
    began = time.time()
    a = Tap(cluster, "a1", lambda now: now - 7200.3 + (now - began) * 100e-6)
    b = Tap(cluster, "b1", lambda now: now + 4.7 - (now - began) * 100e-6 - (3 if now > began + 6 else 0))
    start, lost = play(a, b, 9)
    rows = final_rows(cluster, start, 9)
    assert_right(rows, lost)
    assert sum(row["delay_us"] is not None and row["delay_us"]["degraded"] for row in rows) >= 6


def test_a_declared_clock_that_is_a_day_fast_for_a_moment_costs_only_that(start_cluster):
    declared = '{ source = "declared", max_error_us = 25 }'
    cluster = start_cluster(network({"a1": declared, "b1": declared}))
    leap = time.time() + 3
    a, b = Tap(cluster, "a1"), Tap(cluster, "b1", lambda now: now + 86400 * (leap < now < leap + 2))
    start, _ = play(a, b, 4)
    during = final_rows(cluster, start, 5)
    assert sum(row["unknown"] for row in during) > 0
    assert sum(row["lost"] for row in during) <= 2 / PACKET_GAP / LOST_ONE_IN
    start, lost = play(a, b, 4)
    assert_right(final_rows(cluster, start, 4), lost)


def test_a_paused_writer_a_paused_probe_and_an_idle_standby_only_delay(start_cluster):
    declared = '{ source = "declared", max_error_us = 25 }'
    cluster = start_cluster(network({name: declared for name in ("a1", "b1", "b2")}))
    a, b = Tap(cluster, "a1"), Tap(cluster, "b1")
    standby = Tap(cluster, "b2")
    standby.due.append((time.time(), udp(2, 2, 0, port=3784)))  # A stream vouches only from its first hello.
    standby.flush(time.time())

    def each_turn(elapsed):
        a.process.send_signal(signal.SIGSTOP if 5 < elapsed < 7 else signal.SIGCONT)
        return True, not 2 < elapsed < 5

    start, lost = play(a, b, 9, each_turn)
    rows = final_rows(cluster, start, 9)
    assert_right(rows, lost)
    assert all(row["delay_us"]["error_bound"] < 53 for row in rows)


def free_udp_port():
    with socket.socket(type=socket.SOCK_DGRAM) as holder:
        holder.bind(("127.0.0.1", 0))
        return holder.getsockname()[1]


def start_chronyd(cluster, pid_file, *settings):
    """It never sets the machine's clock, and listens only on loopback."""
    common = ["bindaddress 127.0.0.1", "bindcmdaddress 127.0.0.1", "bindcmdaddress /", f"pidfile {pid_file}"]
    cluster.spawn(["/usr/sbin/chronyd", "-4", "-x", "-d", "-U", "-u", getpass.getuser(), *common, *settings])


def test_chrony_anchors_a_probe_whose_system_clock_is_slow(start_cluster, tmp_path):
    ntp_port, command_port = free_udp_port(), free_udp_port()
    clocks = {
        "a1": f'{{ source = "chrony", path = "127.0.0.1:{command_port}" }}',
        "b1": '{ source = "declared", max_error_us = 5 }',
    }
    cluster = start_cluster(network(clocks))
    start_chronyd(
        cluster, tmp_path / "server.pid", f"port {ntp_port}", "cmdport 0", "local stratum 1", "allow 127.0.0.1"
    )
    # The client is told that true time is 7 ms ahead of what the server says, which is this machine's time.
    source = f"server 127.0.0.1 port {ntp_port} minpoll -2 maxpoll -2 offset 0.007"
    start_chronyd(cluster, tmp_path / "client.pid", "port 0", f"cmdport {command_port}", source)
    ask = ["chronyc", "-h", "127.0.0.1", "-p", str(command_port), "waitsync", "60", "0", "20", "1"]
    subprocess.run(ask, check=True, capture_output=True)

    start, lost = play(Tap(cluster, "a1"), Tap(cluster, "b1", lambda now: now + 0.007), 5)
    rows = final_rows(cluster, start, 5)
    assert_right(rows, lost)
    assert all(row["delay_us"]["basis"] == "anchor" and row["delay_us"]["error_bound"] < 3000 for row in rows)


def test_chrony_is_trusted_between_its_opening_burst_and_its_next_poll(start_cluster, tmp_path):
    ntp_port, command_port = free_udp_port(), free_udp_port()
    clocks = {"a1": f'{{ source = "chrony", path = "127.0.0.1:{command_port}" }}', "b1": '{ source = "none" }'}
    cluster = start_cluster(network(clocks))
    start_chronyd(
        cluster, tmp_path / "server.pid", f"port {ntp_port}", "cmdport 0", "local stratum 1", "allow 127.0.0.1"
    )
    source = f"server 127.0.0.1 port {ntp_port} iburst minpoll 10 maxpoll 10"
    start_chronyd(cluster, tmp_path / "client.pid", "port 0", f"cmdport {command_port}", source)
    ask = ["chronyc", "-c", "-h", "127.0.0.1", "-p", str(command_port)]
    subprocess.run([*ask, "waitsync", "60", "0", "0", "1"], check=True, capture_output=True)

    def has_missed_four_of_the_bursts_intervals():
        tracking = subprocess.run([*ask, "tracking"], check=True, capture_output=True, text=True).stdout.split(",")
        return time.time() - float(tracking[3]) > 4 * max(float(tracking[12]), 2) + 1

    wait_for(has_missed_four_of_the_bursts_intervals)
    report = sojourn("doctor", "--config", cluster.config, "--name", "a1", check=False).stdout
    assert "us of true time" in report, report


def test_doctor_gives_a_fix_for_a_clock_that_it_cannot_read(tmp_path):
    (tmp_path / "network.toml").write_text(
        network({"a1": f'{{ source = "file", path = "{tmp_path}/gone" }}', "b1": '{ source = "none" }'})
    )
    done = sojourn("doctor", "--config", tmp_path / "network.toml", "--name", "a1", check=False)
    assert done.returncode == 1 and f"start the program that writes {tmp_path}/gone" in done.stdout


def test_old_declared_stamps_replayed_at_full_speed_after_a_late_start(start_cluster):
    cluster = start_cluster(network({name: '{ source = "declared", max_error_us = 25 }' for name in ("a1", "b1")}))
    a, b = Tap(cluster, "a1"), Tap(cluster, "b1")
    time.sleep(2)
    start = 1767225600
    lost = schedule(a, b, start, 30)
    for tap in (a, b):
        tap.flush(time.time())
        tap.process.stdin.close()
    assert_right(final_rows(cluster, start, 30), lost)
    assert a.process.wait(60) == b.process.wait(60) == 0
