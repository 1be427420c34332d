# disks-5: One damaged inode keeps a collector from ever starting

State: fixed.

A model tester found it, and read the cause in the code.

- **Refuses to start. One ordinary fault.** P17; "A damaged file costs what was in it" (docs/formats/input.md). The runbook's remedy is to empty the whole folder.
- **Trigger:** one bit of one page's or segment's inode is flipped, so ext4 refuses that file.
- **Expected:** it starts and fetches that file's content again.
- **Got:** 5 starts of 5 end with `cannot examine .../page_1.v1: Bad message`.
- **Repeats:** 2 of 2, on a page and a segment. The control, a bit of the page's content, passes.
- **Cause (read; the message is that line's):** src/io/folder_disk.cpp:162 fails the whole listing.
- **Rule:** a file that cannot be examined or opened counts as one that cannot be read.
- **Elsewhere (read):** a failed `open` in segment_store.cpp:83, `Staging::load` and `Library::load_page`. `repair_roll_up` never mends such a file.

**Fix.** ext4 also refuses to remove, rename or replace such a file, so no reader could mend it. The folder itself now gives the name to a stand-in of zeros, and every reader meets ordinary damage.
That covers spools and backups too. A mark keeps the old content from coming back after `fsck`.

**Not chosen.** Leaving the file out of the listing. A missing segment raises no doubt, so the collector would vouch for input that it has lost.

**Cost.** Two `access` calls for each file that is listed, opened, made, renamed or removed.

**A second fix.** A subfolder's damaged inode still stopped the start. It now gets a stand-in too. That holds one note, on which the collector doubts its disk as if files had vanished. It costs two more `access` calls for each folder in a name.
`disks-5.py --file input` and `FolderDiskTest.NorDoesAFolder` test that.

**No fix.** The data folder's own inode leaves nowhere to put a stand-in. An inode that fails with `EIO` may read again, and the file may be a last copy. Each stops the start with a clear error, and counts as a collector that is down.

**Tests.** `tests/finds/disks/damaged_inode.py`, `FolderDiskTest.AFileThatWasRefusedDoesNotComeBackWithARepairOfTheFileSystem`.
