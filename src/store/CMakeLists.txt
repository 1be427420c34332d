sojourn_module(store USES results TESTS_USE fakes samples)
