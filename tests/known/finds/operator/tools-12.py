#!/usr/bin/env python3
"""One small file of a backup lies on a bad sector, and `restore` gives up on the whole backup.

The backup is read through a FUSE mirror that answers EIO for the first 4 KiB of one shard's page, which is no longer than that.
--control fails the first 4 KiB of a longer page.
"""
import errno
from rig import *

try:
    import fusepy as fuse
except ImportError:
    sys.path.append("/usr/lib/python3/dist-packages")
    import fusepy as fuse


class Mirror(fuse.Operations):
    def __init__(self, root, bad):
        self.root, self.bad = str(root), "/" + str(bad.relative_to(root))

    def getattr(self, path, fh=None):
        found = os.lstat(self.root + path)
        return {name: getattr(found, name) for name in ("st_mode", "st_size", "st_nlink")}

    def readdir(self, path, fh):
        return os.listdir(self.root + path)

    def read(self, path, size, offset, fh):
        if path == self.bad and offset < 4096:
            raise OSError(errno.EIO, "bad sector")
        with open(self.root + path, "rb") as file:
            return os.pread(file.fileno(), size, offset)


def test(folder):
    rig, backup, mirror = Rig(folder, collectors=1), folder / "backup", folder / "mirror"
    rig.launch()
    time.sleep(15 if CONTROL else 0)
    rig.order("backup", "--to", backup, must=True)
    bad = next(backup.glob("results/*/page_1.v1"))
    say(bad.relative_to(backup), "has", bad.stat().st_size, "bytes")
    assert (bad.stat().st_size > 4096) == CONTROL
    mirror.mkdir()
    if os.fork() == 0:
        fuse.FUSE(Mirror(backup, bad), str(mirror), foreground=True, nothreads=True, direct_io=True)
        os._exit(0)
    wait_for((mirror / "manifest").exists, 10, "the mirror")
    rig.wipe("c1")
    restored = rig.restore(mirror, "c1")[0]
    subprocess.run(["umount", mirror])
    rig.start("c1")
    time.sleep(3)
    starts = rig.running["c1"].poll() is None
    return (
        starts,
        f"`restore` exits {restored.returncode}, and the collector {'starts' if starts else 'refuses the folder'}",
    )


main(test)
