# readers-6: a renamed site's report took other sites' outages

State: fixed.

Found by a model tester. The site filter was dropped for a renamed site, and only the lines were filtered again.

Fix: incidents are matched by all of a site's names, and a report's are made from its own paths' rows alone.

Test: `test_a_line_leaves_out_its_maintenance_and_a_carrier_answers_for_the_paths_asked_for`.
