#!/usr/bin/python3 -B
"""One read of the probe's clock file hangs (a dead mount). The operator then points `clock` at a good file with `apply`.
--control has the read fail instead."""
from rig import *


def case(rig):
    mount, backing, rules = rig.faulty_disk()

    def keep_time():
        while True:
            for file in backing / "clock", rig.dir / "clock":
                now = time.time()
                file.with_suffix(".new").write_text(f"sojourn-clock-1 0 0.000005 {now:.6f} {now + 5:.6f}\n")
                file.with_suffix(".new").rename(file)
            time.sleep(0.3)

    threading.Thread(target=keep_time, daemon=True).start()
    text = lambda folder: network(east=f'{{ source = "file", path = "{folder}/clock" }}')
    rig.cluster(text(mount), 1)
    rig.traffic(rate=100)
    rig.probe("west"), rig.probe("east")
    rig.measuring()
    time.sleep(5)
    rules.write_text("read /clock\n" if CONTROL else "stall-read /clock\n")
    time.sleep(15)
    print("the source is away:", rig.probe_status("east")["clock"])
    rig.apply(text(rig.dir))
    time.sleep(45)
    clock, now = rig.probe_status("east")["clock"], int(time.time())
    delay = rig.rows(now - 9, now, state="final")[-1]["delay_us"]
    rules.write_text("")
    return (
        delay["basis"] != "anchor",
        f"45 s after a good source was applied: {clock}; rows have basis {delay['basis']}, bound {delay['error_bound']}",
    )


main(case)
