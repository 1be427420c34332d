# disks-5: One damaged inode keeps a collector from ever starting

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Refuses to start. One ordinary fault.** P17; "A damaged file costs what was in it" (docs/formats/input.md). The runbook's remedy is to empty the whole folder.
- **Trigger:** one bit of one page's or segment's inode is flipped, so ext4 refuses that file.
- **Expected:** it starts and fetches that file's content again.
- **Got:** 5 starts of 5 end with `cannot examine .../page_1.v1: Bad message`.
- **Repeats:** 2 of 2, on a page and a segment. The control, a bit of the page's content, passes.
- **Cause (read; the message is that line's):** src/io/folder_disk.cpp:162 fails the whole listing.
- **Rule:** a file that cannot be examined or opened counts as one that cannot be read.
- **Elsewhere (read):** a failed `open` in segment_store.cpp:83, `Staging::load` and `Library::load_page`. `repair_roll_up` never mends such a file.

**Test.** `tests/finds/disks/disks-5.py`.
