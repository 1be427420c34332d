sojourn_module(clock USES batch)
