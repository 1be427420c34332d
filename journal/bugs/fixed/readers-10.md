# readers-10: An incident that began late in a period was missing from its list

State: fixed.

Found by a model tester.

**Cause.** The search ended with the period's last hour, by when a mild burst had too little evidence.

**Fix.** It reads an hour further. **Cost.** One more hour of traces for each search.

**Test.** `test_a_period_lists_what_began_too_late_in_it_to_show_by_its_end`.
