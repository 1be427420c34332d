# evidence-overwritten: A failed `verify --save-evidence` destroyed the earlier evidence

State: fixed.

A model tester found it by reading. With a limit on file size, the earlier file was left cut short. Once the blocks have expired, that file is the only proof.

**Cause.** The file was emptied and written in place.

**Fix.** It is written beside the old one, synced and renamed. It keeps the earlier file's mode, and a symbolic link to it is followed. A pipe or a device is written directly, as before.

**Cost.** The folder must be writable, and have room for both files. A missing folder is now made. A killed run may leave its draft behind.

**Test.** `test_a_failed_save_leaves_the_earlier_evidence`.
