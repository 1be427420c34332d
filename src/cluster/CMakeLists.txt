sojourn_module(cluster USES store PkgConfig::zstd TESTS_USE fakes TEST_PARTS 24
               CUTS charter/ e judging/ m recovery/
               TEST_CUTS commit/ input/ judging/ notices/ query/flow_paths recovery/ recovery/recovery)
