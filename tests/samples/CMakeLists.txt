sojourn_module(samples USES fakes store)
