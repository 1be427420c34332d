sojourn_module(fakes USES base)
