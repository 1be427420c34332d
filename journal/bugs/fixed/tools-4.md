# tools-4: `up` on a restored folder ignored the file that it was given

State: fixed.

A model tester found it, on real processes. A probe that the backup's file lacked was refused, and its circuit's traffic was final as lost.

**Cause.** `up` applied its file only in a folder that it had used before.

**Fix.** It applies it whenever etcd or a collector has data.

**Test.** `test_up_puts_its_file_in_force_in_a_restored_folder`.
