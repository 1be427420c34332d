# settings-7: The documented way to shut out a removed probe's key did nothing

State: fixed.

Found by a model tester. After the probe had left the file, deleting its key and running `certs` changed nothing, and its old key went on writing rows.

**Cause.** `certs` took its probes from the network file alone.

**Fix.** A probe whose certificate is there and whose key is not gets a new key too, which shuts out the old one.

**Test.** `test_the_key_of_a_probe_that_has_left_the_file_can_be_replaced`.
