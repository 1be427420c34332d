# witness-9: A follower warns of expired rows only the first time

State: fixed.

A model tester found it, and read the cause in the code.

- **Rows passed unnamed. The reader falls behind the retention twice.** P280, P116, P172.
- **Got:** `paths --follow` warns at the first gap. It passes the second, of over 200 seconds, in silence. The one warning gives no times, though the API does.
- **Cause:** src/cli/reading.cpp:288 drops a warning whose text it has seen, and this text never varies.
- **Rule:** each new stretch that is passed is named, with its times.

**Fix.** Each new stretch that is expired or lost gets a warning with its times.

**Test.** `tests/system/test_reader_faults.py`, and the script witness-9.
