sojourn_module(match USES clock)
