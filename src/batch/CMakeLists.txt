sojourn_module(batch USES packet TESTS_USE fakes)
