# evidence-any-site: the evidence route took a site that never existed

State: fixed.

Found by a model tester. It checked no names. It now refuses one, unless the period is older than the kept network files.

Test: `test_answers_and_parameters_are_as_described`.
