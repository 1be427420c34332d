# witness-10: `verify` says that true rows and reports "do not match" if its first collector is cut off

State: fixed.

A model tester found it, and read the cause in the code.

- **Minor: an untrue verdict. One ordinary fault.** P118, P269.
- **Got:** "18 of 18 rows do not match the chain" and "4 of 4 lines do not match the sums", with two healthy collectors also named. It does add "evidence may be missing". A removed collector that still runs gives the same.
- **Cause:** `fetch_evidence` and `check_against_cluster` use `Collectors::get`, which stays with a collector that answers `cut_off` or `unreachable`. The manual promises the move only for `paths`, `flows` and `export`.
- **Rule:** ask the next collector, and call a row that could not be checked unchecked.
- **Elsewhere (seen):** `report` stays too, and prints a report with no paths and exit 0 (B69).

**Fix.** A header marks reports, incidents and evidence that lack results which are out of reach, and commands then ask the next collector. If all fall short, `verify` says "could not be checked", and `report` exits 1.

**Test.** `tests/system/test_reader_faults.py`, and the script witness-10.
