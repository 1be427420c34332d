sojourn_vector_code(delay_stats.cpp sketch.cpp)
sojourn_module(results USES match Boost::json OpenSSL::Crypto TESTS_USE samples
               CUTS episodes/ row_sum sheets/sheet_builder
               TEST_CUTS m)
