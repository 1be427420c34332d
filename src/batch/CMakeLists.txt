sojourn_vector_code(slice_reader.cpp)
sojourn_module(batch USES packet PkgConfig::zstd TESTS_USE fakes
               CUTS link/ service
               TEST_CUTS reminders)
