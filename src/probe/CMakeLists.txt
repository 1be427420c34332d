sojourn_module(probe USES batch TESTS_USE fakes)
