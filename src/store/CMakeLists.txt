sojourn_module(store USES results TESTS_USE io fakes samples
               CUTS archive/query/ archive/upkeep/long)
