"""python3 budget.py LINK_MBPS PACKETS_PER_SECOND [FAULT...]: the busiest 100 ms on a probe's uplink, under each fault, against 1% of the link."""
import signal
import struct
import sys
import time

from rig import main, network, sh

EVERY_FAULT = "calm cut cut_return_only blink loss5 loss20 freeze kill slow restart".split()


def frames(path):
    data, at = path.read_bytes(), 24
    while at + 16 <= len(data):
        second, micros, held, length = struct.unpack_from("<IIII", data, at)
        if at + 16 + held <= len(data):
            yield second + micros / 1e6, length, struct.unpack_from("!H", data, at + 16 + 36)[0]
        at += 16 + held


def busiest(seen):
    most, first, total = (0, 0, 0), 0, 0
    for last, (stamp, length, _) in enumerate(seen):
        total += length
        while seen[first][0] <= stamp - 0.1:
            total -= seen[first][1]
            first += 1
        most = max(most, (total, first, last + 1))
    return most


def case(rig, link, rate, faults):
    rig.cluster(network(link=link))
    rig.traffic(rate=rate)
    rig.spawn(
        "tcpdump",
        "tcpdump",
        "-Z",
        "root",
        "-i",
        "u-east",
        "-Q",
        "in",
        "-s",
        "64",
        "-U",
        "-w",
        rig.dir / "uplink.pcap",
        "tcp",
    )
    rig.probe("west")
    rig.probe("east")
    start, spans = rig.measuring(), []
    for fault in faults:
        began = time.time()
        active = rig.probe_status("east")["collector"]
        if fault in ("cut", "cut_return_only"):
            rig.uplink("east", False, match="" if fault == "cut" else "ip saddr 192.168.0.1")
            time.sleep(10)
        elif fault == "blink":
            for length in 0.1, 0.3, 0.5, 0.7, 0.9, 1.5, 2.5:
                rig.uplink("east", False)
                time.sleep(length)
                rig.uplink("east")
                time.sleep(0.7)
        elif fault.startswith("loss"):
            rig.uplink("east", False, int(fault[4:]))
            time.sleep(15)
        elif fault == "freeze":
            rig.processes[active].send_signal(signal.SIGSTOP)
            time.sleep(5)
            rig.processes[active].send_signal(signal.SIGCONT)
        elif fault == "kill":
            rig.end(active, signal.SIGKILL)
            time.sleep(3)
            rig.collector(int(active[1:]))
        elif fault == "slow":
            sh(
                "tc",
                "qdisc",
                "add",
                "dev",
                "u-east",
                "root",
                "tbf",
                "rate",
                "12kbit",
                "burst",
                "1600",
                "latency",
                "400ms",
            )
            time.sleep(10)
            sh("tc", "qdisc", "del", "dev", "u-east", "root")
        elif fault == "restart":
            for _ in range(3):
                rig.end("east-e1", signal.SIGKILL)
                rig.probe("east")
                time.sleep(1)
        rig.uplink("east")
        time.sleep(7)
        spans.append((fault, began, time.time()))
    end = int(time.time())
    print("all final:", rig.settle(start, end, 15))
    rows = rig.rows(start, end)
    print("one_in:", sorted({row["one_in"] for row in rows}), dict(rig.check(start, end, show=False)))
    rig.end("tcpdump")
    seen, allowed, worst = sorted(frames(rig.dir / "uplink.pcap")), link * 1e6 / 8 / 100 / 10, 0
    for fault, began, ended in spans:
        part = [frame for frame in seen if began <= frame[0] < ended]
        total, first, last = busiest(part)
        worst = max(worst, total / allowed)
        print(
            f"{fault:16} {total / allowed:.3f}% of the link at +{part[first][0] - began:.2f} s; (ms, bytes, port) if over:"
        )
        if total > allowed:
            print(
                "   ",
                [(round((stamp - part[first][0]) * 1e3), length, port) for stamp, length, port in part[first:last]][
                    :50
                ],
            )
    return worst > 1, f"the busiest 100 ms took {worst:.3f}% of a link of {link} Mb/s"


if __name__ == "__main__":
    main(lambda rig: case(rig, float(sys.argv[1]), int(sys.argv[2]), sys.argv[3:] or EVERY_FAULT))
