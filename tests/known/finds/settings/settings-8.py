#!/usr/bin/python3 -B
"""A renewal that a collector cannot use (its key is root's) leaves the old certificate in use, as promised. But the expiry
warning and metric follow the file on the disk, so they clear while the old certificate runs out. --control renews properly.
--etcd renews the collectors properly and forgets the etcd members, whose certificates nothing watches."""
import calendar, re
from rig import *


def test(folder):
    rig = Rig(folder, network(2))
    rig.certs("--days 1")
    rig.up([])

    def look():
        expiry = re.search(
            r"^\w*certificate_expiry_timestamp_seconds\S* (\S+)", rig.fetch("/metrics")[1].decode(), re.M
        ).group(1)
        return [p for p in rig.get("status")["problems"] if "certificate" in str(p)], (
            float(expiry) - time.time()
        ) / 86400

    def days_left(port):
        text = sh(
            f"openssl s_client -connect 127.0.0.11:{port} </dev/null 2>/dev/null | openssl x509 -noout -enddate"
        ).stdout
        return (calendar.timegm(time.strptime(text.strip(), "notAfter=%b %d %H:%M:%S %Y GMT")) - time.time()) / 86400

    time.sleep(3)
    print("before:", look())
    if not look()[0]:
        raise RuntimeError("no warning to begin with")
    rig.certs()
    for name in rig.collectors + ([] if "--etcd" in sys.argv else rig.etcd):
        rig.install(name)
        if name in rig.collectors and not CONTROL and "--etcd" not in sys.argv:
            sh(f"chown root {rig.home(name)}/secrets/collector/{name}.key")
    time.sleep(70)
    served = min(days_left(7441), days_left(2379))
    warnings, claimed = look()
    print(rig.log("c1")[-300:])
    return (
        served < 2 and not warnings,
        f"a certificate in use has {served:.1f} days left; the metric says {claimed:.1f} days, and the status has {len(warnings)} warnings",
    )


main(test)
