sojourn_module(cluster USES store TESTS_USE fakes)
