sojourn_module(reports USES cluster TESTS_USE fakes
               CUTS sla/)
