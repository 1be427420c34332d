sojourn_module(api USES cluster io)
